//! The agent's state machine. Its state is a function of the steps' inputs and results, and no more.
//!
//! Step n stores its own input, and everything that step n - 1 produced: that step's result, header
//! and full pages, and the reports to the application. The connector keeps the last result. So the
//! store always replays to the header of its last step, and no step has two different headers.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use tidewater_connector::api::{CommitRequest, StepResult};
use tidewater_host::{
    BlockEvents, Event, Host, HostConfig, UNFINISHED_RESTORE, Verifier, is_part_of_restore,
};
use tidewater_protocol::{
    Decode, DecodeError, Delivery, Digest, Encode, Header, Height, MessageId, Reader, Submission,
    canonical,
};

use crate::asset_names::AssetNames;
use crate::effects::{self, NoEvent};
use crate::outcomes::{Outcomes, Unreported};
use crate::records::{Encoded, Log, Records};
use crate::retention::Retention;
use crate::returns::Returns;
use crate::sends::{SendQueues, Takes};
use crate::snapshot::Snapshot;
use crate::stored_history::{Parts, StoredHistory};
use crate::{AgentError, Config};

/// A snapshot is stored after this many steps, or after [`SNAPSHOT_BYTES`] of their records. That
/// bounds both the time of a replay and the size of an idle ledger's store.
pub const SNAPSHOT_STEPS: u64 = 512;
pub const SNAPSHOT_BYTES: usize = 32 << 20;
/// The sends of a lane that a step reports as delivered, for each send that it may take, and at most.
const SETTLED_PER_SEND: u64 = 8;
const MAX_SETTLED: u64 = 65_536;

/// Everything that the agent decides about a step.
#[derive(Clone, Debug, Default)]
pub struct StepInput {
    /// The digest of the previous header.
    pub parent: Digest,
    pub time_ms: u64,
    /// Whether this is a session's first step, which is a checkpoint even if no lane has moved.
    pub is_first: bool,
    pub checkpoint_requested: bool,
    pub submissions: Vec<Submission>,
    pub takes: Takes,
    /// Random bytes that salt the step's messages. The first releases' steps have none.
    pub seed: Option<Digest>,
    /// Whether the last release with seeds and without windows made the step.
    pub predates_windows: bool,
    /// The steps from before the journal have none, which means the same as the default.
    pub flags: Option<StepFlags>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct StepFlags {
    /// Whether an earlier step has had an event that no checkpoint covers yet.
    pub owes_checkpoint: bool,
    /// Whether the operator has vouched for the store before this step.
    pub is_vouched: bool,
    /// Whether the step reports the sends whose outcomes the earlier steps have left hidden for good.
    pub ends_hidden: bool,
}

canonical!(struct StepFlags { owes_checkpoint, is_vouched, ends_hidden });

/// The byte that follows the seed of a step that has windows.
const HAS_WINDOWS: u8 = 1;
/// The steps of earlier versions told the connector other things.
const FIRST_VERSION_OF_THESE_RULES: u8 = 2;

impl Encode for StepInput {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.parent, self.time_ms, self.is_first, self.checkpoint_requested).encode(out);
        (&self.submissions, &self.takes).encode(out);
        self.seed.inspect(|seed| seed.encode(out));
        out.extend((!self.is_of_earlier_release()).then_some(HAS_WINDOWS));
        self.flags.inspect(|flags| flags.encode(out));
    }
}

/// An input is the last part of its record.
impl Decode for StepInput {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (parent, time_ms, is_first, checkpoint_requested, submissions, takes) =
            reader.read()?;
        let seed = (reader.remaining() > 0).then(|| reader.read()).transpose()?;
        let predates_windows = seed.is_some() && !reader.skip_prefix(&[HAS_WINDOWS]);
        let flags = (reader.remaining() > 0).then(|| reader.read()).transpose()?;
        Ok(Self {
            parent,
            time_ms,
            is_first,
            checkpoint_requested,
            submissions,
            takes,
            seed,
            predates_windows,
            flags,
        })
    }
}

impl StepInput {
    fn is_of_earlier_release(&self) -> bool {
        self.seed.is_none() || self.predates_windows
    }

    /// The number of messages that the step delivers.
    pub fn delivered(&self) -> usize {
        let messages = |submission: &Submission| match submission {
            Submission::Delivery(it) => it.range().end.0 - it.range().start.0,
            _ => 0,
        };
        self.submissions.iter().map(messages).sum::<u64>() as usize
    }

    /// The most returns that the step reports. It is as many as it can take, so none pile up.
    fn max_returns(&self) -> usize {
        match self.seed {
            Some(_) => self.takes.max_sends as usize * self.takes.destinations.len().max(1),
            None => usize::MAX,
        }
    }

    pub fn has_certificate(&self) -> bool {
        self.submissions.iter().any(|it| it.certificate().is_some())
    }

    /// The size of the step's record in [`Log::Deliveries`], if it has one.
    fn kept_bytes(&self) -> usize {
        if self.has_certificate() { self.to_bytes().len() } else { 0 }
    }
}

/// A step's deliveries, given the first record of [`Log::Deliveries`] from that step on.
pub fn deliveries_of(step: u64, stored: Option<(u64, StepInput)>) -> Vec<Delivery> {
    let input = stored.into_iter().filter(|(position, _)| *position == step);
    let delivery = |it| if let Submission::Delivery(delivery) = it { Some(delivery) } else { None };
    input.flat_map(|(_, input)| input.submissions).filter_map(delivery).collect()
}

/// Empties the fields of a result that only a replay needs, and returns its digest. So a header does not
/// depend on whether the connector has begun to report those.
fn strip_and_digest(result: &mut StepResult) -> Digest {
    for send in &mut result.sends {
        send.key.clear();
        send.extra.clear();
    }
    Digest::of(&result.encode_to_vec())
}

/// The state after some step. The step's number is the height of the host's header.
pub struct State {
    pub host: Host,
    pub queues: SendQueues,
    pub stored: StoredHistory,
    pub asset_names: AssetNames,
    outcomes: Outcomes,
    unreported: Unreported,
    returns: Returns,

    /// The records and reports that the last step left for the next one.
    next: CommitRequest,
    /// The last step's encoded result.
    result: Bytes,
    /// The number of steps since the snapshot, and the size of their records.
    since_snapshot: (u64, usize),
    /// See [`StepFlags::owes_checkpoint`]. No snapshot needs it, since a session begins with a checkpoint.
    owes_checkpoint: bool,
}

/// Everything that [`State::request`] and [`State::plan`] change.
pub struct Savepoint(Outcomes, Unreported, Returns, Retention, CommitRequest, Bytes, (u64, usize));

impl State {
    /// Fails if the store's first step was not written by this ledger. It needs no lease.
    pub async fn check_owner(records: &Records) -> Result<(), AgentError> {
        records.load::<(Bytes, Option<StepInput>)>(Log::Steps, 0, 1).await.map(drop)
    }

    /// The state in the store's snapshot, or at genesis if it has none.
    async fn from_snapshot(config: Arc<HostConfig>, records: &Records) -> Result<Self, AgentError> {
        let Some((step, version, Encoded(bytes))) =
            records.load_with_versions(Log::Snapshots, 0, 1).await?.pop()
        else {
            return Ok(Self::new(Host::new(config), Parts::default()));
        };
        let invalid = |error| match error == UNFINISHED_RESTORE {
            true => AgentError::UnfinishedRestore,
            false => Log::Snapshots.error(step, format!("has an {error}")),
        };
        let snapshot = Snapshot::decode(version, Reader::new(bytes)).map_err(invalid)?;
        let Snapshot { outboxes, retention, usage, leftovers, .. } = snapshot;
        let host = Host::restore(config, snapshot.host).map_err(invalid)?;
        Ok(Self {
            queues: snapshot.queues,
            asset_names: snapshot.asset_names,
            outcomes: snapshot.outcomes,
            unreported: snapshot.unreported,
            returns: snapshot.returns,
            ..Self::new(host, Parts { outboxes, retention, usage, leftovers })
        })
    }

    fn new(host: Host, parts: Parts) -> Self {
        let (queues, asset_names, outcomes, unreported, returns) = Default::default();
        let (next, result, since_snapshot, owes_checkpoint) = Default::default();
        Self {
            stored: StoredHistory::new(&host, parts),
            host,
            queues,
            asset_names,
            outcomes,
            unreported,
            returns,
            next,
            result,
            since_snapshot,
            owes_checkpoint,
        }
    }

    /// Replays the store, whose `last` step is known. Returns the replayed headers too.
    pub async fn load(
        config: Arc<HostConfig>,
        records: &Records,
        last: StepResult,
        verifier: &mut impl Verifier,
    ) -> Result<(Self, VecDeque<Header>), AgentError> {
        let mut state = Self::from_snapshot(config, records).await?;
        let mut headers = VecDeque::from([state.host.header().clone()]);
        let (mut step, mut unexecuted) = (state.step() + 1, None);
        loop {
            let steps =
                records.load_with_versions::<(Bytes, Option<StepInput>)>(Log::Steps, step, 64);
            let steps = steps.await?;
            if steps.is_empty() {
                break;
            }
            for (position, version, (previous, input)) in steps {
                if position != step {
                    return Err(Log::Steps.error(step, "is missing"));
                }
                let input = match input {
                    Some(input) => input,
                    None => match records.load(Log::Deliveries, step, 1).await?.pop() {
                        Some((position, input)) if position == step => input,
                        _ => return Err(Log::Deliveries.error(step, "is missing")),
                    },
                };
                if let Some(unexecuted) = unexecuted.take() {
                    let previous = StepResult::decode(previous);
                    let previous = previous.map_err(|it| Log::Steps.error(step, it.to_string()))?;
                    headers.push_back(state.replay(unexecuted, previous, records, verifier).await?);
                }
                if input.parent != state.host.header().digest() {
                    return Err(match input.flags.is_none() {
                        true => AgentError::EarlierStep(step),
                        false => Log::Steps.error(step, "belongs to another history"),
                    });
                }
                (step, unexecuted) = (step + 1, Some((input, version)));
            }
        }
        match unexecuted {
            Some(stored) if step - 1 == last.step => {
                headers.push_back(state.replay(stored, last, records, verifier).await?);
            }
            None if (step, last.step) == (1, 0) => {}
            _ => {
                let problem = format!("is its last, but its records end at step {}", step - 1);
                return Err(AgentError::BadResult { step: last.step, problem });
            }
        }
        Ok((state, headers))
    }

    /// Executes a stored step, and returns its header.
    async fn replay(
        &mut self,
        (input, version): (StepInput, u8),
        result: StepResult,
        records: &Records,
        verifier: &mut impl Verifier,
    ) -> Result<Header, AgentError> {
        // agent.md, "Upgrades": what a step told the connector is in no header, so nothing could show
        // that other rules agree with it. An idle step tells it nothing.
        let is_idle = input.submissions.is_empty() && result.sends.is_empty();
        let has_other_rules = version < FIRST_VERSION_OF_THESE_RULES;
        if has_other_rules && !(is_idle && self.queues.is_empty()) {
            return Err(AgentError::EarlierStep(self.step() + 1));
        }
        // Only an earlier release's step has no flags.
        if input.flags.is_none() && input.submissions.iter().any(is_part_of_restore) {
            return Err(AgentError::UnfinishedRestore);
        }
        let planned = self.plan(&input, &mut CommitRequest::default(), records, verifier).await?;
        self.execute(&input, &planned, result, records, verifier)?;
        Ok(self.host.header().clone())
    }

    /// The records and reports that the last step has left for the next one.
    pub fn pending(&self) -> &CommitRequest {
        &self.next
    }

    /// The number of the last step.
    pub fn step(&self) -> u64 {
        self.host.header().height.0
    }

    /// The last step's encoded result.
    pub fn result(&self) -> Bytes {
        self.result.clone()
    }

    /// The flags of a next step that follows no word of the operator.
    pub fn flags(&self) -> StepFlags {
        let ends_hidden = self.outcomes.has_hidden(&self.host);
        StepFlags { owes_checkpoint: self.owes_checkpoint, is_vouched: false, ends_hidden }
    }

    /// Whether the application has yet to be told something that the last step found out.
    pub fn has_reports(&self) -> bool {
        !self.next.numbered.is_empty() || self.is_settling() || self.outcomes.has_hidden(&self.host)
    }

    /// Whether more sends are known to be delivered or returned than the steps so far could report.
    pub fn is_settling(&self) -> bool {
        !self.unreported.is_empty() || !self.returns.is_empty()
    }

    pub fn savepoint(&self) -> Savepoint {
        let Self { outcomes, unreported, next, result, since_snapshot, .. } = self;
        let (outcomes, unreported) = (outcomes.clone(), unreported.clone());
        Savepoint(
            outcomes,
            unreported,
            self.returns.clone(),
            self.stored.retention.clone(),
            next.clone(),
            result.clone(),
            *since_snapshot,
        )
    }

    /// Forgets a step that was planned and certainly not committed.
    pub fn roll_back(&mut self, saved: Savepoint) {
        Savepoint(
            self.outcomes,
            self.unreported,
            self.returns,
            self.stored.retention,
            self.next,
            self.result,
            self.since_snapshot,
        ) = saved;
    }

    /// Under rules 1 a ledger only delivers what is in flight, and new sends wait for its switch.
    pub fn takes_sends(&self) -> bool {
        !self.host.relay_state().committee().rules().is_first()
    }

    /// The sends that the next step asks for: a share of each lane whose queue is empty, and of each `unknown`
    /// destination.
    pub fn takes(
        &self,
        is_checkpoint: bool,
        unknown: Vec<String>,
        (max_sends, max_bytes): (usize, usize),
    ) -> Takes {
        let (register, own) = (self.host.register(), self.host.config().ledger);
        let is_open = |id| id != own && self.queues.waiting(id) == 0;
        let open = register.ledger_ids().zip(register.ledgers()).filter(|(id, _)| is_open(*id));
        // A send gains nothing from leaving before the checkpoint that covers it.
        let takes_any = is_checkpoint && self.takes_sends();
        let destinations = open.map(|(_, it)| it.name.clone()).chain(unknown).filter(|_| takes_any);
        Takes {
            destinations: destinations.collect(),
            max_sends: max_sends as u32,
            max_bytes: max_bytes as u32,
        }
    }

    /// Returns the request for the next step, without its lease and what [`Self::plan`] adds.
    pub fn request(
        &mut self,
        input: &StepInput,
        records: &Records,
        config: &Config,
        keep_bytes: u64,
        signed_from: &[Vec<RangeInclusive<u64>>],
    ) -> CommitRequest {
        let (step, takes) = (self.step() + 1, input.takes.to_request());
        let time_ms = input.time_ms.max(self.host.header().time_ms);
        let mut request = CommitRequest { step, time_ms, takes, ..std::mem::take(&mut self.next) };
        if self.since_snapshot.0 >= SNAPSHOT_STEPS || self.since_snapshot.1 >= SNAPSHOT_BYTES {
            (request.releases, request.released_ranges) =
                self.stored.release(&self.host, &self.outcomes, config, (keep_bytes, signed_from));
            // This is the layout that [`Snapshot::decode`] reads.
            let StoredHistory { outboxes, retention, usage, .. } = &self.stored;
            let snapshot = (
                (self.host.snapshot(), &self.queues, outboxes, &self.outcomes, retention),
                (&self.unreported, usage, &self.returns, &self.asset_names),
            );
            request.records.push(records.encode(Log::Snapshots, step - 1, &snapshot));
            // The steps since the previous snapshot stay, so that a standby has time to copy them.
            let kept = step - std::mem::take(&mut self.since_snapshot).0;
            request.deletions.extend([Log::Snapshots.before(step - 1), Log::Steps.before(kept)]);
        }
        let is_kept = input.has_certificate();
        request.records.extend(is_kept.then(|| records.encode(Log::Deliveries, step, input)));
        request.records.push(records.encode(
            Log::Steps,
            step,
            &(&self.result, (!is_kept).then_some(input)),
        ));
        request
    }

    /// Adds the next step's effects and outcomes to its `request`. Returns the message of each effect.
    pub async fn plan(
        &mut self,
        input: &StepInput,
        request: &mut CommitRequest,
        records: &Records,
        verifier: &mut impl Verifier,
    ) -> Result<Vec<Option<MessageId>>, AgentError> {
        let plan = effects::plan(
            &self.host,
            input.time_ms,
            input.is_of_earlier_release(),
            &input.submissions,
            verifier,
        );
        request.effects = plan.effects;
        self.asset_names.translate(self.host.register(), &mut request.effects);
        request.returned = self.returns.take(input.max_returns());
        let (register, outboxes) = (self.host.register(), &self.stored.outboxes);
        if input.flags.is_some_and(|it| it.ends_hidden) {
            let passed_over = self.outcomes.end_hidden(&self.host, request);
            self.outcomes.report(&passed_over, register, outboxes, records, request).await?;
        }
        self.outcomes.report(&plan.settled, register, outboxes, records, request).await?;
        let max_sends = SETTLED_PER_SEND * u64::from(input.takes.most_sends());
        self.unreported.limit(&mut request.settled, max_sends.min(MAX_SETTLED));
        Ok(plan.messages)
    }

    /// Executes the next step, which the connector has committed with this `result`.
    pub fn execute(
        &mut self,
        input: &StepInput,
        planned: &[Option<MessageId>],
        mut result: StepResult,
        records: &Records,
        verifier: &mut impl Verifier,
    ) -> Result<BlockEvents<NoEvent>, AgentError> {
        let step = self.step() + 1;
        self.check(step, input, planned.len(), &result)
            .map_err(|problem| AgentError::BadResult { step, problem })?;
        (self.next, self.result) = (CommitRequest::default(), result.encode_to_vec().into());
        let ids = Vec::from_iter(input.submissions.iter().map(Submission::id));
        let contents = (input.parent, input.time_ms, ids, strip_and_digest(&mut result));
        // The digest is public, and without the seed it would confirm a guess of the step's sends.
        let digest = match input.seed {
            Some(seed) => Digest::tagged("tidewater/agent-block/2", &(contents, seed).to_bytes()),
            None => Digest::tagged("tidewater/agent-block/1", &contents.to_bytes()),
        };

        self.queues.enqueue(&self.host, &self.asset_names, result.sends, &mut self.next);
        let register = self.host.register().clone();
        let mut block =
            self.host.begin_stored_block(input.time_ms, input.seed, input.predates_windows);
        effects::execute(&mut block, &input.submissions, planned, &result.refusals, verifier);
        self.queues.send(&mut block, &register, &mut self.next);
        self.returns.extend(std::mem::take(&mut self.next.returned));
        let flags = input.flags.unwrap_or_default();
        if input.is_first || flags.owes_checkpoint {
            block.mark_dirty();
        }
        if flags.is_vouched {
            block.record_operators_word(Height(step - 1));
        }
        let output = block.finish(digest, input.checkpoint_requested);
        self.next.numbered_era = output.header.era.0;
        self.owes_checkpoint =
            !output.header.is_checkpoint && output.events.iter().any(Event::needs_checkpoint);

        // A step of an earlier release used the register's names.
        if !input.is_of_earlier_release() {
            self.asset_names.on_block(register.assets(), &self.host);
        }
        self.next.records.extend(self.stored.add(&self.host, &output, input.kept_bytes(), records));
        self.next
            .deletions
            .extend(input.is_first.then(|| Log::EarlierHold.before(i64::MAX as u64)));
        let sizes = input.submissions.iter().map(|submission| match submission {
            Submission::Delivery(delivery) => delivery.batch.messages.packed().len(),
            other => other.to_bytes().len(),
        });
        self.since_snapshot.0 += 1;
        self.since_snapshot.1 += self.result.len() + sizes.sum::<usize>();
        Ok(output.events)
    }

    /// Checks a result against its request. The error completes a sentence.
    fn check(
        &self,
        step: u64,
        input: &StepInput,
        effects: usize,
        result: &StepResult,
    ) -> Result<(), String> {
        if result.step != step {
            return Err(format!("has the number {}", result.step));
        }
        let indices = result.refusals.iter().map(|it| it.index as usize).chain([effects]);
        if !indices.is_sorted_by(|a, b| a < b) {
            return Err(format!(
                "has refusals that are not ascending indices of its {effects} effects"
            ));
        }
        self.queues.check(&input.takes, &result.sends)
    }
}

#[cfg(test)]
mod tests;
