//! Where every lane stands, from the ledgers' final headers.
//!
//! The two ends of a lane are read at slightly different moments, so a count of waiting messages is
//! approximate while they flow. Whatever a silent ledger would have said is left out, never guessed.

use std::time::{Duration, Instant};

use futures::future::join_all;
use indicatif::HumanCount;
use serde::Serialize;
use tidewater_client::Client;
use tidewater_proof::{Final, Height, Lane, LedgerId};
use tidewater_wire::{InboundLane, Network};

use crate::table::Table;

/// With more ledgers than this, a column for each would not fit on a terminal.
const WIDEST_MAP: usize = 8;
const PATIENCE: Duration = Duration::from_secs(2);

/// What each ledger said at one moment, by id.
#[derive(Clone, Default)]
pub struct Survey(Vec<Option<Standing>>);

#[derive(Clone)]
struct Standing {
    at: Instant,
    tip: Final,
    inbound: Vec<InboundLane>,
}

impl Survey {
    pub async fn take(network: &Network, client: &Client) -> Self {
        let ask = async |ledger| {
            let tip = async { Ok((client.tip(ledger).await?, Instant::now())) };
            let both = futures::future::try_join(tip, client.inbound(ledger));
            let ((tip, at), inbound) = tokio::time::timeout(PATIENCE, both).await.ok()?.ok()?;
            Some(Standing { at, tip, inbound })
        };
        Self(join_all(network.ledgers().map(ask)).await)
    }

    /// How many ledgers answered.
    pub fn answering(&self) -> usize {
        self.0.iter().flatten().count()
    }

    fn of(&self, ledger: LedgerId) -> Option<&Standing> {
        self.0.get(ledger.index())?.as_ref()
    }

    fn inbound(&self, lane: Lane) -> Option<&InboundLane> {
        self.of(lane.destination)?.inbound.iter().find(|it| it.source == lane.source)
    }

    fn sent(&self, lane: Lane) -> Option<u64> {
        Some(self.of(lane.source)?.tip.header().outbound.get(lane.destination.index())?.size)
    }

    fn applied(&self, lane: Lane) -> Option<(u64, Instant)> {
        let standing = self.of(lane.destination)?;
        Some((*standing.tip.header().applied.get(lane.source.index())?, standing.at))
    }
}

/// Every lane, with its rate between two surveys.
#[derive(Serialize)]
pub struct Lanes {
    /// By ledger; none for one that is silent.
    heights: Vec<Option<Height>>,
    lanes: Vec<Row>,
}

#[derive(Serialize)]
struct Row {
    source: LedgerId,
    destination: LedgerId,
    sent: Option<u64>,
    applied: Option<u64>,
    acknowledged: Option<u64>,
    waiting: Option<u64>,
    /// Messages applied a second.
    rate: Option<u64>,
    frozen: Option<bool>,
}

impl Lanes {
    pub fn between(before: &Survey, now: &Survey) -> Self {
        let row = |lane: Lane| {
            let (sent, applied) = (now.sent(lane), now.applied(lane));
            let rate = before.applied(lane).zip(applied).map(|((old, then), (new, at))| {
                (new.saturating_sub(old) as f64 / (at - then).as_secs_f64()).round() as u64
            });
            let applied = applied.map(|(count, _)| count);
            Row {
                source: lane.source,
                destination: lane.destination,
                acknowledged: now.inbound(lane.reverse()).map(|it| it.acknowledged),
                waiting: sent.zip(applied).map(|(sent, applied)| sent.saturating_sub(applied)),
                frozen: now.inbound(lane).map(|it| it.frozen),
                sent,
                applied,
                rate,
            }
        };
        let ledgers = (0..).map(LedgerId).take(now.0.len());
        let from = |source| ledgers.clone().map(move |destination| Lane { source, destination });
        let lanes = ledgers.clone().flat_map(from).filter(|lane| lane.source != lane.destination);
        let height = |ledger| Some(now.of(ledger)?.tip.header().height);
        Self { heights: ledgers.clone().map(height).collect(), lanes: lanes.map(row).collect() }
    }

    /// A line for each lane.
    pub fn list(&self) -> Table {
        let mut table =
            Table::new(["lane", "sent", "applied", "acknowledged", "waiting", "a second", ""]);
        for row in &self.lanes {
            let figures =
                [row.sent, row.applied, row.acknowledged, row.waiting, row.rate].map(count);
            let state = if row.frozen == Some(true) { "frozen" } else { "" };
            let lane = format!("{}/{}", row.source, row.destination);
            table.row([lane].into_iter().chain(figures).chain([state.into()]));
        }
        table
    }

    /// A line for each source, and while they fit, a column for each destination.
    pub fn map(&self) -> Table {
        let columns = if self.heights.len() <= WIDEST_MAP { self.heights.len() } else { 0 };
        let cell = |text: String| format!("{text:>7}");
        let heading = ["from", "height", "waiting", "applied/s"].map(String::from);
        let mut table =
            Table::new(heading.into_iter().chain((0..columns).map(|to| cell(format!("to {to}")))));
        for (source, height) in self.heights.iter().enumerate() {
            let own = || self.lanes.iter().filter(move |row| row.source.index() == source);
            let rate_to = |to| match own().find(|row| row.destination.index() == to) {
                None => String::new(),
                Some(Row { frozen: Some(true), .. }) => "frozen".into(),
                Some(row) => count(row.rate),
            };
            let totals = [
                format!("ledger {source}"),
                count(height.map(|height| height.0)),
                count(sum(own().map(|row| row.waiting))),
                count(sum(own().map(|row| row.rate))),
            ];
            table.row(totals.into_iter().chain((0..columns).map(rate_to)));
        }
        table
    }

    /// The totals, and whatever is wrong.
    pub fn summary(&self) -> String {
        let total = |figure: fn(&Row) -> Option<u64>| count(sum(self.lanes.iter().map(figure)));
        let (applied, rate, waiting) =
            (total(|it| it.applied), total(|it| it.rate), total(|it| it.waiting));
        let mut words = format!("Messages: {applied} applied, {rate} a second, {waiting} waiting.");
        let silent = self.heights.iter().enumerate().filter(|(_, height)| height.is_none());
        let silent: Vec<_> = silent.map(|(ledger, _)| ledger.to_string()).collect();
        if !silent.is_empty() {
            words += &format!(" No answer from ledger {}.", silent.join(", "));
        }
        match self.lanes.iter().filter(|row| row.frozen == Some(true)).count() {
            0 => words,
            frozen => format!("{words} Lanes frozen by evidence: {frozen}."),
        }
    }
}

/// The sum of the figures that are known, if any is.
fn sum(figures: impl Iterator<Item = Option<u64>>) -> Option<u64> {
    figures.flatten().reduce(u64::saturating_add)
}

fn count(figure: Option<u64>) -> String {
    figure.map_or("?".into(), |figure| HumanCount(figure).to_string())
}
