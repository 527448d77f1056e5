//! The task that asks each validator for its clock and for its newest header of this ledger, at the
//! start and then once a minute. The headers are the input of the [restore check](crate::restore_check),
//! and tell which old consistency proofs are still needed.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidewater_aggregator::discover;
use tidewater_connector::pb::{
    self, Memory, diagnostics_client::DiagnosticsClient, validator_client::ValidatorClient,
};
use tidewater_net::{Channel, Contact, Dialer, Network};
use tidewater_protocol::{
    Checkpoint, Committee, Decode, Epoch, Height, LedgerId, SignedHeader, VerifyingKey, faults,
};

use crate::departed::{self, departed, has_left};
use crate::fork;
use crate::ledger::LiveState;
use crate::restore_check::{HeaderId, Polls, Report};
use crate::runtime::Runtime;
use crate::shown_proofs::ShownProofs;
use crate::signed_sizes::{NeededSizes, SignedSizes, lane_sizes};
use crate::timing::{
    CLOCK_LEAP, CLOCK_RETRY, RESTORE_CHECK_INTERVAL, VALIDATOR_POLL, VALIDATOR_RETRY,
    VALIDATOR_TIMEOUT,
};
use crate::witness::{Newcomers, WitnessPoll, Witnesses, revision_in_state};

/// The bound on a reply, which fits a checkpoint and a header of the largest network.
const MAX_REPLY_BYTES: usize = 256 << 10;
/// The CPU limit for the connections to the validators and the witnesses, whatever they send.
const CORES: f64 = 0.25;

/// The transport to the validators: real sockets, or a simulation's.
pub trait Validators: Send + Sync + 'static {
    /// Returns one validator's unverified reply to `Latest`. The future may never complete.
    fn latest(
        &self,
        validator: &Contact,
        source: LedgerId,
    ) -> BoxFuture<'static, Option<pb::LatestReply>>;

    /// Returns the newest committee that the other ledgers prove, with its epoch.
    fn newest_committee(&self) -> BoxFuture<'static, Option<(Epoch, Committee)>> {
        Box::pin(std::future::ready(None))
    }

    /// Returns the transport to the other ledgers. Without one, they all count as silent.
    fn witnesses(&self) -> Option<&dyn Witnesses> {
        None
    }

    /// Returns the file that keeps the proofs which they have shown, through a restart.
    fn proof_file(&self) -> Option<&Path> {
        None
    }

    /// Returns this machine's wall clock, which unlike [`Runtime::now`] can leap. A simulation has none.
    fn wall_clock(&self) -> Option<Duration> {
        None
    }
}

/// The transport over real sockets.
pub struct Sockets {
    dialer: Dialer,
    /// The channel to each node that has been asked, by its key and address, so that a retry uses the
    /// same connection. The connections close themselves when the questions end.
    channels: Mutex<BTreeMap<(VerifyingKey, String), Channel>>,
    /// The network file, for the addresses of the other ledgers.
    network: Network,
    /// See [`Validators::proof_file`].
    proof_file: PathBuf,
}

impl Sockets {
    /// Creates the transport, from a `dialer` with the replica's identity.
    pub fn new(dialer: Dialer, network: Network, proof_file: PathBuf) -> Self {
        let dialer =
            dialer.following(&network).with_cores(CORES).with_fan_out(network.ledgers().len());
        Self { dialer, channels: Mutex::default(), network, proof_file }
    }

    /// A channel that accepts any key at the node's address.
    pub(crate) fn unauthenticated(&self, node: &Contact) -> Channel {
        self.dialer.clone().accepting_any_key().channel(node)
    }

    pub(crate) fn channel(&self, node: &Contact) -> Channel {
        let (mut channels, key) = (self.channels.lock(), (node.identity, node.address.clone()));
        channels.entry(key).or_insert_with(|| self.dialer.channel(node)).clone()
    }
}

impl Witnesses for Sockets {
    fn replicas(&self, founder: LedgerId) -> Vec<Contact> {
        self.network.replica_contacts(founder)
    }

    fn witness(
        &self,
        replica: &Contact,
        request: pb::WitnessRequest,
    ) -> BoxFuture<'static, Option<pb::WitnessReply>> {
        let client = DiagnosticsClient::new(self.channel(replica));
        let mut client = client.max_decoding_message_size(MAX_REPLY_BYTES);
        Box::pin(async move { Some(client.witness(request).await.ok()?.into_inner()) })
    }
}

impl Validators for Sockets {
    fn newest_committee(&self) -> BoxFuture<'static, Option<(Epoch, Committee)>> {
        let (network, dialer) = (self.network.clone(), self.dialer.clone());
        Box::pin(async move { discover(&network, &dialer).await.newest_committee() })
    }

    fn witnesses(&self) -> Option<&dyn Witnesses> {
        Some(self)
    }

    fn proof_file(&self) -> Option<&Path> {
        Some(&self.proof_file)
    }

    fn wall_clock(&self) -> Option<Duration> {
        UNIX_EPOCH.elapsed().ok()
    }

    fn latest(
        &self,
        validator: &Contact,
        source: LedgerId,
    ) -> BoxFuture<'static, Option<pb::LatestReply>> {
        let client = ValidatorClient::new(self.channel(validator));
        let mut client = client.max_decoding_message_size(MAX_REPLY_BYTES);
        let request = pb::LatestRequest { source: source.0.into() };
        Box::pin(async move { Some(client.latest(request).await.ok()?.into_inner()) })
    }
}

/// The part of a ledger that acts on the validators' replies.
pub trait PollListener: Send + Sync + 'static {
    /// Returns whether the ledger has yet to start signing, and so needs the validators' reports.
    fn is_starting(&self) -> bool;

    /// Returns whether `skip_validator_checks` is set: see [`Polls::waives_silence`].
    fn waives_silence(&self) -> bool {
        false
    }

    /// Reports how far the validators' median clock is ahead of this machine's.
    fn on_clock_offset(&self, offset_ms: i64);

    /// Reports how far this machine's wall clock is ahead of the validators' median. After a leap that
    /// is not the opposite of the offset, which is measured on the monotonic clock.
    fn on_wall_clock_error(&self, _error_ms: i64) {}

    /// Reads the signed header that the ledger has stored at `height`, to compare it with the one that is
    /// shown. It must not sign anything. This call may block.
    fn own_proof(&self, _height: Height) -> Option<SignedHeader> {
        None
    }

    /// Returns whether the ledger's history includes this header. This call may block.
    fn has_header(&self, id: HeaderId) -> bool;

    /// Passes all reports so far, repeatedly while the ledger is starting. This call may block.
    fn on_reports(&self, polls: &Polls);

    /// Reports that the ledger has caught up to a later committee, so the earlier reports are void.
    fn on_committee_changed(&self);

    /// Reports the only sizes from which validators may need proofs that are beyond their retention. It
    /// has no lanes while every proof must be kept.
    fn on_needed_sizes(&self, sizes: NeededSizes);
}

/// Polls the ledger's current committee. It never returns. The ledger must have replayed its own
/// blocks, since the kept proofs are verified against its committee only once.
pub async fn poll_validators(
    ledger: impl LiveState,
    listener: Arc<dyn PollListener>,
    validators: Arc<dyn Validators>,
) {
    let (has_clock, mut newcomers) = (AtomicBool::new(false), Newcomers::default());
    let mut shown = ShownProofs::load(&ledger, validators.proof_file());
    let file = validators.proof_file().map(|it| it.with_extension("signed-sizes"));
    let mut signed = file.as_deref().map(SignedSizes::load).unwrap_or_default();
    loop {
        let poll =
            poll_once(&ledger, &listener, &*validators, &has_clock, &mut shown, &mut newcomers);
        let Some(mut answers) = poll.await.filter(|_| !listener.is_starting()) else { continue };
        let is_handing_over = ledger.with_host(|host| {
            let members = host.relay_state().committee().members().iter();
            signed.on_poll(
                host.header(),
                members.map(|it| (it.identity, answers.remove(&it.identity))),
            );
            // A member reports only its newest vote, but signs a late handover from an older one.
            let mut changes = host.relay_state().epoch_changes().iter();
            changes.any(|it| it.header.era == host.header().era && it.awaits_certificate())
        });
        listener.on_needed_sizes(if is_handing_over { Vec::new() } else { signed.needed() });
        if let Some(file) = file.clone() {
            let signed = signed.clone();
            ledger.runtime().run_blocking(move || signed.save(&file)).await;
        }
    }
}

/// Asks each member until it answers. After [`VALIDATOR_POLL`] it returns the lane sizes that each has
/// signed. It returns `None` earlier if the committee changes, there is a new witness, or the wall
/// clock leaps.
async fn poll_once(
    ledger: &impl LiveState,
    listener: &Arc<dyn PollListener>,
    validators: &dyn Validators,
    has_clock: &AtomicBool,
    shown: &mut ShownProofs,
    newcomers: &mut Newcomers,
) -> Option<BTreeMap<VerifyingKey, Vec<u64>>> {
    let (runtime, members) = (ledger.runtime(), committee(ledger));
    // Ledgers that started together get different periods, so that their handshakes do not coincide.
    let end =
        runtime.now() + VALIDATOR_POLL - VALIDATOR_POLL / 512 * u32::from(ledger.id().0 % 128);
    let answer = async |index: usize| loop {
        match ask(ledger, &**listener, validators, &members[index]).await {
            Some(answer) => return (index, answer),
            None if listener.is_starting() => runtime.sleep(VALIDATOR_RETRY).await,
            // A replica that joined its peers without the validators holds its ledger's time back.
            None if !has_clock.load(Relaxed) => runtime.sleep(CLOCK_RETRY).await,
            None => runtime.sleep(VALIDATOR_POLL / 6).await,
        }
    };
    let mut pending = FuturesUnordered::from_iter((0..members.len()).map(answer));
    let (mut reports, mut offsets_ms) = (BTreeMap::new(), Vec::new());
    let witnesses = WitnessPoll::new(ledger, validators.witnesses(), newcomers);
    let (mut joined, mut signed) = (Vec::new(), BTreeMap::new());
    let mut asking_witnesses = pin!(witnesses.run());
    let mut finding_departed = pin!(await_departures(ledger, validators, &members));
    let mut departed = Vec::new();
    let first_lead_ms = wall_clock_lead_ms(runtime, validators);
    while runtime.now() < end {
        // Either the wall clock has been set, or the monotonic one has stood still, as in a suspended machine.
        let leap_ms = wall_clock_lead_ms(runtime, validators).abs_diff(first_lead_ms);
        if Duration::from_millis(leap_ms) > CLOCK_LEAP {
            return None;
        }
        let is_starting = listener.is_starting();
        let is_in_doubt = !departed.is_empty()
            || reports.values().any(|it: &Report| it.memory != Memory::Current);
        let may_excuse = is_starting && departed.is_empty() && ledger.with_host(has_left);
        let needs_witnesses = is_starting && (is_in_doubt || listener.waives_silence());
        tokio::select! {
            biased;
            Some((index, Answer { report, offset_ms, ledgers, sizes })) = pending.next() => {
                signed.insert(members[index].identity, sizes);
                reports.insert(index, report);
                joined.push(ledgers);
                offsets_ms.push(offset_ms);
                if let Some(median_ms) = median_offset_ms(offsets_ms.clone(), members.len()) {
                    listener.on_clock_offset(median_ms);
                    listener.on_wall_clock_error(first_lead_ms.saturating_sub(median_ms));
                    has_clock.store(true, Relaxed);
                }
                continue;
            }
            found = &mut finding_departed, if may_excuse => {
                departed = found;
                continue;
            }
            never = &mut asking_witnesses, if needs_witnesses => match never {},
            () = runtime.sleep(if is_starting { RESTORE_CHECK_INTERVAL } else { VALIDATOR_TIMEOUT }) => {}
        }
        // `learn` passes over a ledger that has just been registered, so it must come first.
        if (needs_witnesses && newcomers.learn(ledger, &joined, faults(members.len())))
            || (is_starting && witnesses.lacks_a_registered_ledger())
        {
            // The change that adds a ledger may replace members too.
            if committee(ledger) != members {
                shown.forget_certificate();
                listener.on_committee_changed();
            }
            return None;
        }
        if is_starting {
            let mut polls = Polls {
                own: departed::poll(members.len(), &reports, &departed),
                witnesses: witnesses.testimony(),
                waives_silence: listener.waives_silence(),
                is_forked: false,
            };
            shown.merge(&mut polls);
            let (handle, receiver, save) = (ledger.clone(), listener.clone(), shown.save(true));
            let members_now = runtime.run_blocking(move || {
                // A loss is on disk before anybody is told of it.
                save.into_iter().for_each(|it| it());
                let is_forked = || fork::is_proven(&handle, |id| receiver.has_header(id));
                if !is_forked() {
                    fork::submit_evidence(&handle, &polls, |height| receiver.own_proof(height));
                }
                polls.is_forked = is_forked();
                receiver.on_reports(&polls);
                committee(&handle)
            });
            if members_now.await != members {
                shown.forget_certificate();
                listener.on_committee_changed();
                return None;
            }
        } else if let Some(remove) = shown.save(false) {
            runtime.run_blocking(remove).await;
        }
    }
    Some(signed)
}

/// Waits until a later committee is found to lack some of the ledger's `members`, and returns their indices.
async fn await_departures(
    ledger: &impl LiveState,
    validators: &dyn Validators,
    members: &[Contact],
) -> Vec<usize> {
    loop {
        // A departed member that still runs has its time to answer first.
        ledger.runtime().sleep(VALIDATOR_TIMEOUT).await;
        let newest = validators.newest_committee().await;
        let own_epoch = ledger.with_recent_relay_state(|state| state.epoch());
        let later = newest.filter(|(epoch, _)| *epoch > own_epoch);
        let found = later.map(|(_, committee)| departed(members, &committee)).unwrap_or_default();
        if !found.is_empty() {
            return found;
        }
    }
}

/// How far the wall clock is ahead of the monotonic one.
fn wall_clock_lead_ms(runtime: &impl Runtime, validators: &dyn Validators) -> i64 {
    let lead = |wall: Duration| wall.as_millis().wrapping_sub(runtime.now().as_millis()) as i64;
    validators.wall_clock().map_or(0, lead)
}

fn committee(ledger: &impl LiveState) -> Vec<Contact> {
    ledger.with_host(|host| {
        Contact::of_committee(host.relay_state().committee(), host.relay_state().addresses())
    })
}

/// What one validator has said.
struct Answer {
    report: Report,
    /// How far its clock is ahead of ours.
    offset_ms: i64,
    /// The ledgers that have joined.
    ledgers: Vec<Bytes>,
    /// The lanes' sizes in the newest checkpoint that it has signed.
    sizes: Vec<u64>,
}

/// Returns a validator's answer, or `None` if it gives no timely, well-formed reply.
async fn ask(
    ledger: &impl LiveState,
    listener: &dyn PollListener,
    validators: &dyn Validators,
    validator: &Contact,
) -> Option<Answer> {
    let asked = ledger.runtime().now();
    let reply = tokio::select! {
        biased;
        reply = validators.latest(validator, ledger.id()) => reply?,
        () = ledger.runtime().sleep(VALIDATOR_TIMEOUT) => return None,
    };
    // A paused process sees the reply before the timer, however late it is.
    let round_trip = ledger.runtime().now().saturating_sub(asked);
    if round_trip > VALIDATOR_TIMEOUT {
        return None;
    }
    let offset_ms = reply.clock_ms.wrapping_sub((asked + round_trip / 2).as_millis() as u64);
    let memory = reply.memory();
    let signed = reply.signed.map(Checkpoint::from_bytes).transpose().ok()?;
    // Only a starting ledger needs the header, so a running one saves verifying it.
    let finality = reply.finality.filter(|_| listener.is_starting());
    // protocol.md, section 4: a header counts only with a quorum of this ledger's signatures.
    let finality = finality
        .and_then(|it| {
            SignedHeader::from_bytes(it)
                .ok()?
                .verify_since(ledger.genesis(), revision_in_state(ledger))
                .ok()
        })
        .filter(|it| it.header().ledger == ledger.id() && it.header().has_all_rows());
    let report = Report {
        signed: signed.as_ref().map(Into::into),
        finality,
        retired: reply.retired,
        memory,
    };
    let sizes = signed.as_ref().map(lane_sizes).unwrap_or_default();
    Some(Answer { report, offset_ms: offset_ms.cast_signed(), ledgers: reply.joined, sizes })
}

/// Returns the median of some clocks in a group of `size`, each given as an offset from ours. It is
/// `None` unless there are 2f + 1, because only then does the median lie between two honest clocks.
pub fn median_offset_ms(mut offsets_ms: Vec<i64>, size: usize) -> Option<i64> {
    offsets_ms.sort_unstable();
    (offsets_ms.len() > 2 * faults(size)).then(|| offsets_ms[offsets_ms.len() / 2])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn thirteen_byzantine_clocks_cannot_move_the_median_beyond_the_honest_ones() {
        const HOUR_MS: i64 = 3_600_000;
        for (wrong, honest) in [(i64::MAX, 14), (i64::MIN, 14), (HOUR_MS, 27)] {
            let offsets = (0..honest).chain([wrong; 13]).collect();
            assert!((0..honest).contains(&median_offset_ms(offsets, 40).unwrap()));
        }
        assert_eq!(median_offset_ms(vec![HOUR_MS; 26], 40), None);
    }
}
