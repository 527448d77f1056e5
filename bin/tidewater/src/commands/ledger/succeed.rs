//! `tidewater ledger succeed`: reads an ended ledger's copy and its peers, and writes its successor's file.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tidewater_aggregator::Successor;
use tidewater_cli::Output;
use tidewater_deploy::NetworkDir;
use tidewater_governance::succession::{EndedCopy, LaneEnd, Peer, Plan, plan_succession};
use tidewater_ledger_client::Client;
use tidewater_protocol::{Committee, Lane, LedgerId};

use super::books::BooksArgs;
use super::copy::LedgerCopy;
use super::ended_peers::EndedPeersArgs;
use super::{report, succession_file};
use crate::connection::{retry, seconds, while_answering};
use crate::governance::GovernanceClient;
use crate::sender::is_transient;

/// The exit code while the file cannot be written yet.
const WAITS: u8 = 3;

#[derive(clap::Args)]
#[command(
    after_help = "Run it again until it writes the file. Each run prints what is left to do, and exits with 3 while it waits. See docs/operating/succession.md."
)]
pub struct Args {
    /// The ledger that has lost every current copy
    ledger: String,
    /// The successor's name, which no ledger has ever had
    #[arg(long = "as", value_name = "NAME")]
    successor: String,
    /// Its newest copy: a backup or a data folder, the owner's URL of a restored database, or the socket of a
    /// connector that serves a restored store
    #[arg(long, value_name = "PLACE")]
    copy: String,
    #[command(flatten)]
    books: BooksArgs,
    #[command(flatten)]
    ended_peers: EndedPeersArgs,
    /// A governor's key of the ended ledger, with which to read its peers if the directory has no client key
    #[arg(long, value_name = "FILE")]
    pub key: Option<PathBuf>,
    /// How long a peer may be silent
    #[arg(long, value_name = "SECONDS", default_value = "20", value_parser = seconds)]
    timeout: Duration,
    /// The folder to write [default: NAME.succession]
    #[arg(long, short, value_name = "FOLDER")]
    out: Option<PathBuf>,
}

pub async fn run(args: Args, dir: &NetworkDir, out: Output) -> Result<ExitCode> {
    // The validators may know of a newcomer of which no running ledger has heard.
    let (chain, next) = GovernanceClient::of(dir).chain_and_successor().await?;
    chain.publish_to(dir.network());
    let dir = &dir.latest();
    crate::names::set_register(dir.network().register());
    let client = &Client::new(dir.network(), dir.dialer());

    let (register, successor) = (dir.network().register(), &args.successor);
    let ended = register.parse_ledger(&args.ledger)?;
    ensure!(register.find_ledger(successor).is_none(), "there is a ledger {successor} already");
    let copy = LedgerCopy::open(dir, ended, &args.copy).await?;
    args.books.check(&copy)?;
    let ended_peers = args.ended_peers.open(dir, ended).await?;
    let (stand_ins, absent) = (&ended_peers.copies, ended_peers.ids());

    let copies = || stand_ins.values().chain([&copy]);
    let mut committees = Vec::from_iter(copies().flat_map(LedgerCopy::committees));
    // The lanes that the copy had closed with a ledger that is gone can have changed nothing since.
    let is_past =
        |it| copy.host().relay_state().is_gone(it) || copy.host().has_never_dealt_with(it);
    let is_asked = |it: &LedgerId| !(*it == ended || absent.contains(it) || is_past(*it));
    let asked = Vec::from_iter(register.ledger_ids().filter(is_asked));
    let (sitting, mut unmarked) = (chain.current(), Vec::new());
    // If no ledger runs and the validators are silent, the whole network has ended, and nobody can mark anything.
    if !asked.is_empty() || stand_ins.is_empty() || matches!(next, Successor::Undecided) {
        let absent = absent.iter().chain([&ended]);
        unmarked.extend(absent.filter(|it| !sitting.is_gone(**it)).copied());
        committees.extend(GovernanceClient::of(dir).known_committees().await?);
    }

    let own_end = |peer| copy.bare_lane_end(peer);
    let read = async |peer: LedgerId| {
        let lane = Lane { source: ended, destination: peer };
        anyhow::Ok((
            peer,
            read_peer(client, lane, &own_end(peer), &committees, args.timeout).await?,
        ))
    };
    let mut peers = BTreeMap::from_iter(try_join_all(asked.into_iter().map(read)).await?);
    committees.push(sitting.clone());
    peers.extend(ended_peers.read(&copy, &committees).await?);
    let mut lanes = BTreeMap::new();
    let mut addresses = BTreeSet::new();
    for id in register.ledger_ids().filter(|it| *it != ended) {
        let Some(records) = peers.entry(id).or_insert(Peer::Unheard).records() else {
            let has_all = LaneEnd { applied: own_end(id).sent, ..LaneEnd::default() };
            lanes.insert(id, copy.lane_end(id, &has_all).await?);
            continue;
        };
        let end = copy.lane_end(id, &records.end).await?;
        addresses.extend(records.addresses().chain(end.payments.values().map(|it| it.from)));
        if let Some(Peer::Succeeded(_, earlier)) = peers.get(&id) {
            addresses.extend(earlier.addresses());
        }
        lanes.insert(id, end);
    }
    let ended_copy = EndedCopy {
        ledger: ended,
        height: copy.host().header().height,
        books: args.books.read(&copy, register, &addresses).await?,
        lanes,
        moved_assets: copy.host().relay_state().successors().clone(),
    };
    let now_ms = SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as u64;
    let waiting =
        match plan_succession(dir.network().genesis(), ended_copy, &peers, successor, now_ms)? {
            Plan::Ready(file) if unmarked.is_empty() => {
                let folder = args.out.unwrap_or_else(|| format!("{successor}.succession").into());
                let digest = succession_file::write(&folder, &file)?;
                report::written(&file, digest, &folder, &copy, out)?;
                return Ok(ExitCode::SUCCESS);
            }
            Plan::Ready(_) => BTreeMap::new(),
            Plan::Waits(waiting) => waiting,
        };
    report::waiting(ended, &waiting, &unmarked, out)?;
    Ok(ExitCode::from(WAITS))
}

/// Reads the records of the lane's destination, unless it is silent for `timeout`.
async fn read_peer(
    client: &Client,
    lane: Lane,
    copy: &LaneEnd,
    committees: &[Committee],
    timeout: Duration,
) -> Result<Peer> {
    let read =
        retry(timeout, is_transient, async || client.peer_records(lane, copy, committees).await);
    match while_answering(client, lane.destination, timeout, read).await {
        Err(error) if is_transient(&error) => Ok(Peer::Silent),
        read => read.with_context(|| {
            format!("cannot read the records of {}", crate::names::ledger(lane.destination))
        }),
    }
}
