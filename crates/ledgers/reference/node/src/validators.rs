//! Asks the committee for its clocks and for the newest header of this ledger, at the start and
//! then once a minute. [`crate::ledger_time`] and [`crate::restore_check`] decide what the answers mean.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidewater_connector::pb::{self, validator_client::ValidatorClient};
use tidewater_ledger_state::Block;
use tidewater_ledger_store::Lookup;
use tidewater_net::{Contact, Dialer};
use tidewater_protocol::{Checkpoint, Decode, Era, LedgerId, SignedHeader, quorum};

use crate::execution::candidate::{Candidate, era_after};
use crate::ledger_time::median_offset_ms;
use crate::replica::Replica;
use crate::restore_check::{self, HeaderId, Report, RestoreCheck};
use crate::runtime::{Runtime, unix_us};
use crate::timing::TIMERS;

/// Holds a header of the most ledgers, signed by the most replicas, and its checkpoint.
const LARGEST_REPLY: usize = 256 << 10;

/// The way to the validators: real sockets, or a simulation's.
pub trait Validators: Send + Sync + 'static {
    /// One validator's reply to `Latest`, unverified. It may never come.
    fn latest(
        &self,
        validator: &Contact,
        source: LedgerId,
    ) -> BoxFuture<'static, Option<pb::LatestReply>>;
}

impl Validators for Dialer {
    /// On a connection of its own, since one question a minute is not worth keeping one open.
    fn latest(
        &self,
        validator: &Contact,
        source: LedgerId,
    ) -> BoxFuture<'static, Option<pb::LatestReply>> {
        let client = ValidatorClient::new(self.channel(validator));
        let mut client = client.max_decoding_message_size(LARGEST_REPLY);
        let request = pb::LatestRequest { source: source.0.into() };
        Box::pin(async move { Some(client.latest(request).await.ok()?.into_inner()) })
    }
}

/// What a replica has learnt from the validators.
#[derive(Clone, Debug, Default)]
pub struct Findings {
    pub check: RestoreCheck,
    /// The era of a governance recovery that waits in the pool, and after which the check passes.
    pub recovery: Option<Era>,
}

/// Runs for ever.
pub async fn consult(
    context: impl Runtime,
    node: Replica,
    findings: Arc<Mutex<Findings>>,
    validators: Arc<dyn Validators>,
) {
    loop {
        let end = context.current() + TIMERS.validator_poll;
        round(&context, &node, &findings, &*validators, end).await;
    }
}

/// Asks each member of the committee until it answers. Returns at `end`, or when the committee changes.
async fn round(
    context: &impl Runtime,
    node: &Replica,
    findings: &Arc<Mutex<Findings>>,
    validators: &dyn Validators,
    end: std::time::SystemTime,
) {
    let members = committee(node);
    let answer = async |seat: usize| loop {
        match ask(context, node, validators, &members[seat]).await {
            Some(answer) => return (seat, answer),
            None if node.progress.is_voting() => context.sleep(TIMERS.validator_poll / 6).await,
            None => context.sleep(TIMERS.validator_retry).await,
        }
    };
    let mut pending = FuturesUnordered::from_iter((0..members.len()).map(answer));
    let (mut reports, mut offsets_ms) = (BTreeMap::new(), Vec::new());
    while context.current() < end {
        let is_joining = !node.progress.is_voting();
        tokio::select! {
            biased;
            Some((seat, (report, offset_ms))) = pending.next() => {
                reports.insert(seat, report);
                offsets_ms.push(offset_ms);
                if let Some(median_ms) = median_offset_ms(offsets_ms.clone(), members.len()) {
                    node.clock.on_validators_clock(median_ms);
                }
                continue;
            }
            () = context.sleep(if is_joining { TIMERS.restore_check_interval } else { TIMERS.validator_timeout }) => {}
        }
        if is_joining {
            let (its_node, reports, size) = (node.clone(), reports.clone(), members.len());
            let its_findings = findings.clone();
            let is_same = node.workers.run(move || {
                review(&its_node, &its_findings, &reports, quorum(size));
                committee(&its_node)
            });
            // Catching up may have brought a later committee, whose reports are the ones that count.
            if is_same.await != members {
                findings.lock().check = RestoreCheck::Undecided;
                return;
            }
        }
    }
}

fn committee(node: &Replica) -> Vec<Contact> {
    let books = node.ledger.state.read();
    Contact::of_committee(books.relay_state().committee(), books.relay_state().addresses())
}

/// A validator's report, and how far its clock is ahead of ours.
async fn ask(
    context: &impl Runtime,
    node: &Replica,
    validators: &dyn Validators,
    validator: &Contact,
) -> Option<(Report, i64)> {
    let asked_us = unix_us(context);
    let reply = context
        .timeout(TIMERS.validator_timeout, validators.latest(validator, node.ledger.id()))
        .await
        .ok()??;
    let answered_us = unix_us(context);
    // The process may have been paused between the answer and the timer.
    if Duration::from_micros(answered_us - asked_us) > TIMERS.validator_timeout {
        return None;
    }
    let offset_ms =
        reply.clock_ms.wrapping_sub(asked_us.midpoint(answered_us) / 1000).cast_signed();
    let signed = reply.signed.map(Checkpoint::from_bytes).transpose().ok()?;
    // A replica that votes has no use for the proof, and saves checking it.
    let finality = reply.finality.filter(|_| !node.progress.is_voting());
    let finality = finality
        .and_then(|it| SignedHeader::from_bytes(it).ok()?.verify(node.ledger.genesis()).ok());
    let finality = finality.filter(|proof| proof.header().ledger == node.ledger.id());
    Some((
        Report { signed: signed.as_ref().map(Into::into), finality, retired: reply.retired },
        offset_ms,
    ))
}

fn review(
    node: &Replica,
    findings: &Mutex<Findings>,
    reports: &BTreeMap<usize, Report>,
    quorum: usize,
) {
    let has = |id: HeaderId| match node.ledger.store.header(id.height) {
        Ok(Lookup::Found(header)) => header.digest() == id.digest,
        Ok(Lookup::Pruned) => true,
        Ok(Lookup::NotYet) => false,
        Err(error) => {
            node.ledger.fail(error);
            false
        }
    };
    let check_in = |era| restore_check::check(reports.values(), quorum, era, has);
    let era = node.ledger.state.read().header().era;
    let check = check_in(era);
    let passes = |later: &Era| *later > era && matches!(check_in(*later), RestoreCheck::Current);
    let recovery = era_after_waiting_submissions(node).filter(passes);
    let mut findings = findings.lock();
    (findings.check, findings.recovery) = (check, recovery);
}

/// The era of the next header, if its block held the recovery that is in the pool.
fn era_after_waiting_submissions(node: &Replica) -> Option<Era> {
    let items = node.mempool.lock().recoveries();
    let parent = node.progress.executed();
    let (height, time_ms) = (parent.height.next(), node.clock.time_ms().max(parent.time_ms));
    let block = Block { parent: parent.digest, height, time_ms, items, ..Block::default() };
    let candidate =
        Candidate::new(&node.mempool, Some(block).filter(|it| !it.items.is_empty())?).ok()?;
    era_after(&node.ledger, &node.mempool, [&candidate])
}
