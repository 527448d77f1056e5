//! The report of `tidewater recovery examine`: a lane's forged and displaced messages, and their
//! total value.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;
use tidewater_gateway::Contents;
use tidewater_ledger_client::{Difference, LaneDiff};
use tidewater_protocol::{Bytes, Decimal, Height, Lane, MessageId, Sequence};

use crate::message_text::describe_message;
use crate::names;
use crate::table::Table;

#[derive(Serialize)]
pub struct Report {
    lane: Lane,
    applied: u64,
    compared: u64,
    differences: Vec<Row>,
    #[serde(skip_serializing_if = "Option::is_none")]
    more: Option<More>,
    /// The total value of the forged messages, listed or not, by the asset's name.
    worth: BTreeMap<String, Totals>,
}

/// The forged messages that follow a full list.
#[derive(Serialize)]
struct More {
    first: Sequence,
    count: u64,
    may_be_too_high: bool,
}

#[derive(Serialize)]
struct Row {
    /// The height at which the destination applied the forged message.
    height: Height,
    forged: Contents,
    /// Why the destination refused the forged message, if it did.
    refused: Option<String>,
    /// The refund that sent a refused forged message's value to the source.
    refund: Option<MessageId>,
    displaced: Option<Contents>,
}

/// Totals for one asset. They are null if it is unknown, as a forged one may be.
#[derive(Serialize)]
struct Totals {
    /// Value that forged messages created, on the destination or through their refunds.
    forged: Option<Decimal>,
    /// Value that was debited on the source and has not been credited on the destination.
    displaced: Option<Decimal>,
}

impl Report {
    pub fn of(&LaneDiff { lane, applied, compared, ref differences, .. }: &LaneDiff) -> Self {
        let (mut rows, register) = (Vec::new(), names::register());
        for (&sequence, Difference { height, forged, refusal, displaced }) in differences.listed() {
            let id = MessageId { lane, sequence };
            let contents = |body: &Bytes| Contents::of(id, body, &register);
            let refund = refusal.and_then(|refusal| refusal.refund());
            rows.push(Row {
                height: *height,
                forged: contents(forged),
                refused: refusal.map(|refusal| refusal.reason.to_string()),
                refund: refund.map(|sequence| MessageId { lane: lane.reverse(), sequence }),
                displaced: displaced.as_ref().map(contents),
            });
        }
        let more = differences.unlisted().map(|it| More {
            first: it.first,
            count: it.count,
            may_be_too_high: it.may_be_too_high,
        });
        let worth = differences.worth().into_iter().map(|(asset, sums)| {
            let [forged, displaced] =
                [sums.forged, sums.displaced].map(|sum| register.decimal(asset, sum));
            (register.asset_name(asset), Totals { forged, displaced })
        });
        Self { lane, applied, compared, differences: rows, more, worth: worth.collect() }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { lane, applied, compared, differences, more, worth } = self;
        let [source, destination] = [lane.source, lane.destination].map(names::ledger);
        let lane = names::lane(lane.source, lane.destination);
        let forged = differences.len() as u64 + more.as_ref().map_or(0, |it| it.count);
        writeln!(
            f,
            "Lane {lane}: {applied} applied, {compared} compared with the source's, {forged} forged."
        )?;
        if compared < applied {
            writeln!(f, "The other {} are older than what the ledgers keep.", applied - compared)?;
        }
        differences.iter().try_for_each(|row| row.fmt(f))?;
        if let Some(More { first, count, may_be_too_high }) = more {
            writeln!(
                f,
                "\nThe totals include {count} more, which `recovery examine {destination} --from {source} --first {first}` goes on to list."
            )?;
            if *may_be_too_high {
                writeln!(
                    f,
                    "An earlier adoption has replaced some of those, so the totals may be too high."
                )?;
            }
        }
        let mut table = Table::new(["asset", "forged", "displaced"]);
        for (asset, Totals { forged, displaced }) in worth {
            let shown =
                |sum: &Option<Decimal>| sum.map_or("unknown asset".into(), |it| format!("{it:#}"));
            table.row([asset.clone(), shown(forged), shown(displaced)]);
        }
        if !worth.is_empty() {
            write!(f, "\n{table}")?;
        }
        match forged {
            0 => Ok(()),
            _ => writeln!(
                f,
                "\nAn adoption applies the displaced messages. It does not undo the forged ones."
            ),
        }
    }
}

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { height, forged, refused, refund, displaced } = self;
        let words = |it: &Contents| describe_message(it.message.id, it.body.as_ref());
        writeln!(f, "\n{}, applied at height {height}", names::message(forged.message))?;
        writeln!(f, "  forged:    {}", words(forged))?;
        match (refused, refund) {
            (Some(why), Some(refund)) => {
                writeln!(f, "  refused:   {why}; refunded as {}", names::message(*refund))?
            }
            (Some(why), None) => writeln!(f, "  refused:   {why}")?,
            (None, _) => {}
        }
        match displaced {
            Some(truth) => writeln!(f, "  displaced: {}", words(truth)),
            None => writeln!(
                f,
                "  displaced: nothing yet; the source has not used this sequence number"
            ),
        }
    }
}
