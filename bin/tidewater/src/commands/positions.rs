//! `tidewater positions`: what each ledger owes each other one, by asset (limits.md, "Positions and
//! settlement").
//!
//! A transfer counts once both ends have it: its source has sent it, and its destination has credited
//! it under a certificate. Each ledger is read twice. What was credited comes from the first reading
//! and what was sent from the second, so traffic between the two can only add to what is in flight.

use std::collections::BTreeSet;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use futures::future::join_all;
use indicatif::HumanCount;
use serde::Serialize;
use serde_json::json;
use tidewater_cli::Output;
use tidewater_connector::AssetRoom;
use tidewater_ledger_client::{Client, Error};
use tidewater_ledger_state::limits::{AssetLimits, LaneSummary};
use tidewater_protocol::{AssetId, Decimal, Header, LedgerId, Pause, Register};

use crate::connection::{NETWORK_DOWN_HINT, with_client};
use crate::network_dir::NetworkDirArg;
use crate::table::{MAX_ROWS, Table, comma_separated};

/// The exit code when two ends disagree, or a ledger does not answer.
const INCOMPLETE: u8 = 3;
/// How many positions are shown of a network that has too many for a table.
const LARGEST_POSITIONS: usize = 20;

#[derive(clap::Args)]
pub struct Args {
    /// Show only this ledger's positions
    ledger: Option<String>,

    /// Print every pair and asset as CSV
    #[arg(long, conflicts_with = "json")]
    csv: bool,

    #[command(flatten)]
    dir_arg: NetworkDirArg,
}

/// One pair of ledgers and one asset.
#[derive(Serialize)]
struct Position {
    /// The ledger whose accounts have paid the other's more than they were paid.
    debtor: String,
    creditor: String,
    asset: String,
    /// The net total of the transfers that both ends have.
    owed: Decimal,
    /// What the debtor has sent, and is neither credited nor refunded yet.
    in_flight_from_debtor: Decimal,
    in_flight_from_creditor: Decimal,
    /// The refunds in the suspense accounts of both ends.
    in_suspense: Decimal,
    /// The largest transfer that the debtor can still make to the creditor.
    room: Decimal,
    /// The value that one end has credited and the other never sent, or that vanished on the way.
    disputed: Decimal,
    /// Whether the two ends' totals and lanes are consistent. `None` if one end has closed the lanes and
    /// the other does not answer, so that the figures are those of one end alone.
    agreed: Option<bool>,
}

const COLUMNS: [&str; 10] = [
    "debtor",
    "creditor",
    "asset",
    "owed",
    "in_flight_from_debtor",
    "in_flight_from_creditor",
    "in_suspense",
    "room",
    "disputed",
    "agreed",
];

impl Position {
    fn cells(&self, show: impl Fn(Decimal) -> String) -> Vec<String> {
        let Self { in_flight_from_debtor: out, in_flight_from_creditor: back, .. } = *self;
        let amounts = [self.owed, out, back, self.in_suspense, self.room, self.disputed].map(show);
        let names = [&self.debtor, &self.creditor, &self.asset].map(String::clone);
        let agreed = self.agreed.map_or("closed", |agreed| if agreed { "yes" } else { "no" });
        names.into_iter().chain(amounts).chain([agreed.into()]).collect()
    }

    fn is_disputed(&self) -> bool {
        self.agreed == Some(false)
    }

    fn is_empty(&self) -> bool {
        let Self { in_flight_from_debtor: out, in_flight_from_creditor: back, .. } = *self;
        !self.is_disputed()
            && [self.owed, out, back, self.in_suspense].iter().all(|it| it.minor == 0)
    }
}

/// One ledger's limits, read twice between two of its headers.
struct Reading {
    before: Header,
    first: Vec<LaneSummary>,
    second: Vec<LaneSummary>,
    /// For each lane of `second`, the room for each asset.
    rooms: Vec<Vec<AssetRoom>>,
    after: Header,
}

impl Reading {
    fn room(&self, other: &Self, asset: AssetId) -> Option<AssetRoom> {
        let lane = self.second.iter().position(|it| it.source == other.after.ledger)?;
        self.rooms[lane].get(asset.index()).copied()
    }

    /// Whether the ledger has a lane from `other` that this key may not read.
    fn withholds(&self, other: &Self) -> bool {
        let peer = other.after.ledger;
        peer.index() < self.before.outbound.len() && self.second.iter().all(|it| it.source != peer)
    }
}

/// One direction between two ledgers, in one asset.
struct Flow {
    /// What the source has sent and the destination has credited.
    confirmed: i128,
    in_flight: u128,
    disputed: u128,
    /// The source's limits on the destination.
    limits: AssetLimits,
}

fn flow(source: &Reading, destination: &Reading, asset: AssetId) -> Option<Flow> {
    let on = |lanes: &[LaneSummary], other: &Reading| {
        let lane = lanes.iter().find(|lane| lane.source == other.after.ledger)?;
        lane.assets.get(asset.index()).copied()
    };
    let (limits, received) = (on(&source.second, destination)?, on(&destination.first, source)?);
    let (sent, received) = (limits.sent(), 0i128.saturating_add_unsigned(received.received));
    // With both lanes empty throughout, no message can account for a difference.
    let is_idle = is_drained(source, destination) && is_drained(destination, source);
    let gap = sent.abs_diff(received);
    let (in_flight, disputed) = if received > sent || is_idle { (0, gap) } else { (gap, 0) };
    Some(Flow { confirmed: sent.min(received).max(0), in_flight, disputed, limits })
}

/// Whether `destination` had applied, before it was read, all that `source` had sent afterwards.
fn is_drained(source: &Reading, destination: &Reading) -> bool {
    let sent = source.after.lane_head(destination.after.ledger);
    destination.before.cursor(source.after.ledger) == sent.size
}

/// Whether the headers show that `destination` has applied messages that `source` never sent.
fn has_diverged(source: &Reading, destination: &Reading) -> bool {
    let sent = source.after.lane_head(destination.after.ledger);
    let applied = destination.before.applied.get(source.after.ledger.index());
    applied.is_some_and(|it| it.size > sent.size || (it.size == sent.size && *it != sent))
}

fn position(register: &Register, a: &Reading, b: &Reading, asset: AssetId) -> Option<Position> {
    let mut ends = [(a, flow(a, b, asset)?), (b, flow(b, a, asset)?)];
    ends.sort_by_key(|(_, flow)| std::cmp::Reverse(flow.confirmed));
    let [(debtor, out), (creditor, back)] = ends;
    let decimal = |minor| register.decimal(asset, minor);
    let disputed = out.disputed.saturating_add(back.disputed);
    Some(Position {
        debtor: register.ledger_name(debtor.after.ledger),
        creditor: register.ledger_name(creditor.after.ledger),
        asset: register.asset_name(asset),
        owed: decimal(out.confirmed.abs_diff(back.confirmed))?,
        in_flight_from_debtor: decimal(out.in_flight)?,
        in_flight_from_creditor: decimal(back.in_flight)?,
        in_suspense: decimal(out.limits.suspense.saturating_add(back.limits.suspense))?,
        room: decimal(
            debtor.room(creditor, asset)?.towards(creditor.room(debtor, asset)?, out.in_flight),
        )?,
        disputed: decimal(disputed)?,
        agreed: Some(disputed == 0 && !has_diverged(a, b) && !has_diverged(b, a)),
    })
}

/// The positions of a closed `lane` into `own`, by that ledger's books alone.
fn closed_positions(register: &Register, own: LedgerId, lane: &LaneSummary) -> Vec<Position> {
    let position = |(asset, limits): (AssetId, &AssetLimits)| {
        let owed = limits.sent().saturating_sub_unsigned(limits.received);
        let ends = if owed < 0 { [lane.source, own] } else { [own, lane.source] };
        let [debtor, creditor] = ends.map(|it| register.ledger_name(it));
        let zero = register.decimal(asset, 0)?;
        Some(Position {
            debtor,
            creditor,
            asset: register.asset_name(asset),
            owed: register.decimal(asset, owed.unsigned_abs())?,
            in_flight_from_debtor: zero,
            in_flight_from_creditor: zero,
            in_suspense: register.decimal(asset, limits.suspense)?,
            room: zero,
            disputed: zero,
            agreed: None,
        })
    };
    register.asset_ids().zip(&lane.assets).filter_map(position).collect()
}

/// Reads all `ledgers` in four rounds. Returns the readings, the ledgers that gave none, and the
/// explanations of those that refused.
async fn read(client: &Client, ledgers: &[LedgerId]) -> (Vec<Reading>, Vec<LedgerId>, Vec<String>) {
    let header = async |ledger| client.newest(ledger).await.map(|it| it.header().clone());
    let before = join_all(ledgers.iter().map(|&ledger| header(ledger))).await;
    let mut started = Vec::from_iter(before.into_iter().flatten());
    let first = join_all(started.iter().map(|it| client.readable_limits(it.ledger))).await;
    let second = join_all(started.iter().map(|it| client.rooms(it.ledger))).await;
    let after = join_all(started.iter().map(|it| header(it.ledger))).await;
    let rounds = started.drain(..).zip(first).zip(second).zip(after);
    let complete = rounds.map(|(((before, first), second), after)| -> Result<_, Error> {
        let (first, (second, rooms)) = (first?, second?.into_iter().unzip());
        Ok(Reading { before, first, second, rooms, after: after? })
    });
    let (mut readings, mut refusals) = (Vec::new(), Vec::new());
    for reading in complete {
        match reading {
            Err(error) if error.is_refusal() => refusals.push(format!("{error}.")),
            reading => readings.extend(reading),
        }
    }
    let is_silent = |ledger: &LedgerId| readings.iter().all(|it| it.after.ledger != *ledger);
    // A header can list a newcomer of which this command has not learnt.
    let listed = readings.iter().map(|it| it.after.outbound.len()).fold(ledgers.len(), usize::max);
    let silent = (0..=u16::MAX).take(listed).map(LedgerId).filter(is_silent).collect();
    (readings, silent, refusals)
}

pub fn run(args: Args, out: Output) -> Result<ExitCode> {
    with_client(&args.dir_arg, async |dir, client| {
        let register = dir.network().register();
        let only = args.ledger.map(|it| register.parse_ledger(&it)).transpose()?;
        let (readings, mut silent, refusals) =
            read(client, &Vec::from_iter(register.ledger_ids())).await;
        ensure!(!readings.is_empty() || refusals.is_empty(), "{}", refusals.join("\n"));
        ensure!(!readings.is_empty(), "no ledger answers. {NETWORK_DOWN_HINT}");
        let (mut positions, mut withheld) = (Vec::new(), BTreeSet::new());
        for (index, a) in readings.iter().enumerate() {
            let is_wanted =
                |b: &&Reading| only.is_none_or(|it| [a.after.ledger, b.after.ledger].contains(&it));
            for b in readings[index + 1..].iter().filter(is_wanted) {
                if a.withholds(b) || b.withholds(a) {
                    withheld.extend([a.after.ledger, b.after.ledger]);
                }
                positions
                    .extend(register.asset_ids().filter_map(|it| position(register, a, b, it)));
            }
        }
        let is_closed = |lane: &LaneSummary| lane.pause == Some(Pause::Closed);
        let lanes =
            || readings.iter().flat_map(|it| it.second.iter().map(|lane| (it.after.ledger, lane)));
        for (own, lane) in lanes().filter(|(_, it)| is_closed(it) && silent.contains(&it.source)) {
            if only.is_none_or(|it| [own, lane.source].contains(&it)) {
                positions.extend(closed_positions(register, own, lane));
            }
        }
        // Nothing is left out for a ledger with which all who dealt with it have closed their lanes.
        silent.retain(|peer| {
            let from_peer = || lanes().map(|(_, lane)| lane).filter(|it| it.source == *peer);
            let is_shown =
                |it: &LaneSummary| is_closed(it) || !it.assets.iter().any(AssetLimits::has_moved);
            !(from_peer().any(is_closed) && from_peer().all(is_shown))
        });
        let silent = Vec::from_iter(silent.into_iter().map(|it| register.ledger_name(it)));
        let mut warnings = warnings(&positions, &silent);
        warnings.extend(refusals);
        let mut lanes = readings.iter().flat_map(|it| &it.second);
        if lanes.any(|lane| lane.assets.len() > register.assets().len()) {
            warnings.push("An asset whose admission could not be read is left out.".into());
        }
        // A key that reads only its own ledger's lanes has had all that it can ask for.
        let is_complete = warnings.is_empty();
        let withheld = Vec::from_iter(withheld.into_iter().map(|it| register.ledger_name(it)));
        if !withheld.is_empty() {
            warnings.push(format!(
                "Positions among {} are left out where this key may not read them.",
                comma_separated(&withheld)
            ));
        }
        let text = if args.csv {
            warnings.iter().for_each(|warning| eprintln!("{warning}"));
            // Names and amounts hold no comma or quote, so no cell needs quoting.
            let rows = positions.iter().map(|it| it.cells(|it| it.to_string()).join(","));
            Vec::from_iter([COLUMNS.join(",")].into_iter().chain(rows)).join("\n")
        } else {
            format!(
                "{}\n{}",
                table(&positions, only.is_some(), !withheld.is_empty()),
                warnings.join("\n")
            )
        };
        out.result(
            &json!({ "positions": positions, "silent": silent, "withheld": withheld }),
            text,
        )?;
        Ok(if is_complete { ExitCode::SUCCESS } else { ExitCode::from(INCOMPLETE) })
    })
}

fn table(positions: &[Position], is_of_one_ledger: bool, is_partial: bool) -> String {
    let mut table = Table::new(COLUMNS.map(|column| column.replace('_', " ")));
    let (mut open, mut note) =
        (Vec::from_iter(positions.iter().filter(|it| !it.is_empty())), String::new());
    if open.is_empty() && is_partial {
        return "No position that this key may read is open.\n".into();
    }
    if open.is_empty() {
        return "Among the ledgers that answered, nothing is owed or in flight.\n".into();
    }
    if open.len() > MAX_ROWS && !is_of_one_ledger {
        note = format!(
            "Of {} open positions, these are disputed or the largest. `tidewater positions LEDGER` shows \
             all of one ledger's, and `--csv` all.\n",
            HumanCount(open.len() as u64)
        );
        open.sort_by_key(|it| (!it.is_disputed(), std::cmp::Reverse(it.owed.minor)));
        open.truncate(LARGEST_POSITIONS);
    }
    open.iter().for_each(|position| table.row(position.cells(|it| format!("{it:#}"))));
    format!("{table}{note}")
}

fn warnings(positions: &[Position], silent: &[String]) -> Vec<String> {
    let disagreeing = positions.iter().filter(|it| it.is_disputed());
    let mut warnings = Vec::from_iter(disagreeing.map(|it| {
        let (first, second) = ((&it.debtor).min(&it.creditor), (&it.debtor).max(&it.creditor));
        format!("Ledgers {first} and {second} disagree about what was sent between them. Do not settle until that is explained.")
    }));
    warnings.dedup();
    if !silent.is_empty() {
        warnings.push(format!(
            "No answer from {}, whose positions are left out.",
            comma_separated(silent)
        ));
    }
    warnings
}
