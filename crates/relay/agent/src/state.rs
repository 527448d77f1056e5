//! The agent's state machine. Its state is a function of the steps' inputs and results, and no more.
//!
//! Step n stores its own input, and everything that step n - 1 produced: that step's result, header
//! and full pages, and the reports to the application. The connector keeps the last result. So the
//! store always replays to the header of its last step, and no step has two different headers.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use tidewater_connector::api::{CommitRequest, StepResult};
use tidewater_host::{BlockEvents, Event, Host, HostConfig, HostSnapshot, StorageUsage, Verifier};
use tidewater_protocol::{
    Decode, DecodeError, Delivery, Digest, Encode, Header, MessageId, Reader, Submission, canonical,
};

use crate::asset_names::AssetNames;
use crate::effects::{self, NoEvent};
use crate::inbox_archive::InboxArchive;
use crate::outbox::Outbox;
use crate::outcomes::{Outcomes, Unreported};
use crate::recall::Recall;
use crate::records::{Log, Records};
use crate::retention::Retention;
use crate::returns::Returns;
use crate::sends::{Doubted, SendQueues, Takes};
use crate::stored_history::StoredHistory;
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
}

canonical!(struct StepFlags { owes_checkpoint, is_vouched });

/// The byte that follows the seed of a step that has windows.
const HAS_WINDOWS: u8 = 1;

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

/// Reads a step's deliveries. There are none if they have been pruned. It may block.
pub fn read_deliveries(records: &Records, step: u64) -> Result<Vec<Delivery>, AgentError> {
    Ok(deliveries_of(step, records.load_blocking(Log::Deliveries, step, 1)?.pop()))
}

/// A step's deliveries, given the first record of [`Log::Deliveries`] from that step on.
pub fn deliveries_of(step: u64, stored: Option<(u64, StepInput)>) -> Vec<Delivery> {
    let input = stored.into_iter().filter(|(position, _)| *position == step);
    let delivery = |it| if let Submission::Delivery(delivery) = it { Some(delivery) } else { None };
    input.flat_map(|(_, input)| input.submissions).filter_map(delivery).collect()
}

/// The digest of a result, without the fields that only a replay needs. So a header does not depend on
/// whether the connector has begun to report those.
fn digest_of(result: &StepResult) -> Digest {
    let mut result = result.clone();
    for send in &mut result.sends {
        (send.key, send.extra) = Default::default();
    }
    Digest::of(&result.encode_to_vec())
}

type Snapshot = (HostSnapshot, SendQueues, Vec<Outbox>, (Outcomes, Retention, Tail));

/// The end of a snapshot. Earlier releases left out the last fields, or all.
#[derive(Default)]
struct Tail(Unreported, Recall, StorageUsage, Returns, Arc<InboxArchive>, AssetNames);

impl Decode for Tail {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        fn read_or_default<T: Decode + Default>(reader: &mut Reader) -> Result<T, DecodeError> {
            if reader.remaining() == 0 { Ok(T::default()) } else { reader.read() }
        }
        Ok(Self(
            read_or_default(reader)?,
            read_or_default(reader)?,
            read_or_default(reader)?,
            read_or_default(reader)?,
            read_or_default(reader)?,
            read_or_default(reader)?,
        ))
    }
}

/// The state after some step. The step's number is the height of the host's header.
pub struct State {
    pub host: Host,
    pub queues: SendQueues,
    pub stored: StoredHistory,
    pub asset_names: AssetNames,
    outcomes: Outcomes,
    unreported: Unreported,
    recall: Recall,
    returns: Returns,

    /// The records and reports that the last step left for the next one.
    next: CommitRequest,
    /// The sends that those reports put in doubt.
    doubted: Doubted,
    /// The last step's encoded result.
    result: Bytes,
    /// The number of steps since the snapshot, and the size of their records.
    since_snapshot: (u64, usize),
    /// See [`StepFlags::owes_checkpoint`]. No snapshot needs it, since a session begins with a checkpoint.
    owes_checkpoint: bool,
}

/// Everything that [`State::request`] and [`State::plan`] change.
pub struct Savepoint(
    Outcomes,
    Unreported,
    Returns,
    Retention,
    CommitRequest,
    Bytes,
    (u64, usize),
    Arc<InboxArchive>,
);

impl State {
    /// Fails if the store's first step was not written by this ledger. It needs no lease.
    pub async fn check_owner(records: &Records) -> Result<(), AgentError> {
        records.load::<(Bytes, Option<StepInput>)>(Log::Steps, 0, 1).await.map(drop)
    }

    /// Replays the store, whose `last` step is known. Returns the replayed headers too.
    pub async fn load(
        config: Arc<HostConfig>,
        records: &Records,
        last: StepResult,
        verifier: &mut impl Verifier,
    ) -> Result<(Self, VecDeque<Header>), AgentError> {
        let (
            host,
            queues,
            outboxes,
            (outcomes, retention, Tail(unreported, recall, usage, returns, inbox, asset_names)),
        ) = match records.load::<Snapshot>(Log::Snapshots, 0, 1).await?.pop() {
            None => (Host::new(config), SendQueues::default(), Vec::new(), Default::default()),
            Some((step, (host, queues, outboxes, rest))) => {
                let invalid = |error| Log::Snapshots.error(step, format!("has an {error}"));
                (Host::restore(config, host).map_err(invalid)?, queues, outboxes, rest)
            }
        };
        let (next, doubted, result, since_snapshot) = Default::default();
        let stored = StoredHistory::new(&host, (outboxes, retention, usage, inbox));
        let mut state = Self {
            host,
            queues,
            stored,
            asset_names,
            outcomes,
            unreported,
            recall,
            returns,
            next,
            doubted,
            result,
            since_snapshot,
            owes_checkpoint: false,
        };
        let mut headers = VecDeque::from([state.host.header().clone()]);
        let (mut step, mut unexecuted) = (state.step() + 1, None);
        loop {
            let steps =
                records.load_with_releases::<(Bytes, Option<StepInput>)>(Log::Steps, step, 64);
            let steps = steps.await?;
            if steps.is_empty() {
                break;
            }
            for (position, is_earlier, (previous, input)) in steps {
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
                    return Err(match input.is_of_earlier_release() {
                        true => AgentError::EarlierStep(step),
                        false => Log::Steps.error(step, "belongs to another history"),
                    });
                }
                (step, unexecuted) = (step + 1, Some((input, is_earlier)));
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
        (input, is_earlier): (StepInput, bool),
        result: StepResult,
        records: &Records,
        verifier: &mut impl Verifier,
    ) -> Result<Header, AgentError> {
        // agent.md, "Upgrades": what a step told the connector is in no header, so nothing could show
        // that other rules agree with it. An idle step tells it nothing.
        let is_idle = input.submissions.is_empty() && result.sends.is_empty();
        if is_earlier && !(is_idle && self.queues.is_empty()) {
            return Err(AgentError::EarlierStep(self.step() + 1));
        }
        self.requeue_doubts_if_restored(&input);
        let planned = self.plan(&input, &mut CommitRequest::default(), records, verifier).await?;
        self.execute(&input, &planned, result, records, verifier)?;
        Ok(self.host.header().clone())
    }

    /// Has the sends that a backup's last step put in doubt compared again, if `input` abandons the steps
    /// after it. Those may have sent them, and the owner, who lets the backup's other doubts wait again,
    /// cannot see them there. An earlier release reported them.
    fn requeue_doubts_if_restored(&mut self, input: &StepInput) {
        let abandons = |it: &Submission| matches!(it, Submission::Recovery { lost: Some(_), .. });
        if input.is_first
            && !input.is_of_earlier_release()
            && input.submissions.iter().any(abandons)
        {
            self.queues.requeue(std::mem::take(&mut self.doubted), &mut self.next);
        }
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
        StepFlags { owes_checkpoint: self.owes_checkpoint, is_vouched: false }
    }

    /// Whether the application has yet to be told something that the last step found out.
    pub fn has_reports(&self) -> bool {
        let CommitRequest { numbered, recalled, lost, .. } = &self.next;
        numbered.len() + recalled.len() + lost.len() > 0
            || self.is_settling()
            || !self.recall.is_empty()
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
            self.stored.inbox.clone(),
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
            self.stored.inbox,
        ) = saved;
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
        // Under rules 1 a ledger only delivers what is in flight, and the others wait for its switch.
        let takes_any = is_checkpoint && !self.host.relay_state().committee().rules().is_first();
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
        signed_from: &[u64],
    ) -> CommitRequest {
        self.requeue_doubts_if_restored(input);
        let (step, takes) = (self.step() + 1, input.takes.to_request());
        let mut request = CommitRequest { step, takes, ..std::mem::take(&mut self.next) };
        self.recall.restrict(&self.host, &mut request);
        // A first step has submissions only if they are a recovery, which is executed after the commit.
        request.is_restoring = (input.is_first && !input.submissions.is_empty())
            || self.recall.awaits_lost_payments(&self.host);
        if self.since_snapshot.0 >= SNAPSHOT_STEPS || self.since_snapshot.1 >= SNAPSHOT_BYTES {
            self.stored.archive_and_release(
                (&self.host, &self.outcomes),
                &mut request,
                records,
                config,
                (keep_bytes, signed_from),
                read_deliveries,
            );
            let snapshot = (
                self.host.snapshot(),
                &self.queues,
                &self.stored.outboxes,
                (
                    &self.outcomes,
                    &self.stored.retention,
                    &self.unreported,
                    &self.recall,
                    &self.stored.usage,
                ),
                (&self.returns, &self.stored.inbox, &self.asset_names),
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
        self.outcomes
            .report(&plan.settled, self.host.register(), &self.stored.outboxes, records, request)
            .await?;
        let max_sends = SETTLED_PER_SEND * u64::from(input.takes.max_sends);
        self.unreported.limit(&mut request.settled, max_sends.min(MAX_SETTLED));
        Ok(plan.messages)
    }

    /// Executes the next step, which the connector has committed with this `result`.
    pub fn execute(
        &mut self,
        input: &StepInput,
        planned: &[Option<MessageId>],
        result: StepResult,
        records: &Records,
        verifier: &mut impl Verifier,
    ) -> Result<BlockEvents<NoEvent>, AgentError> {
        let step = self.step() + 1;
        self.check(step, input, planned.len(), &result)
            .map_err(|problem| AgentError::BadResult { step, problem })?;
        (self.next, self.result) = (CommitRequest::default(), result.encode_to_vec().into());
        let ids = Vec::from_iter(input.submissions.iter().map(Submission::id));
        let contents = (input.parent, input.time_ms, ids, digest_of(&result));
        // The digest is public, and without the seed it would confirm a guess of the step's sends.
        let digest = match input.seed {
            Some(seed) => Digest::tagged("tidewater/agent-block/2", &(contents, seed).to_bytes()),
            None => Digest::tagged("tidewater/agent-block/1", &contents.to_bytes()),
        };

        let (host, names) = (&self.host, &self.asset_names);
        self.recall.on_taken(host, names, &input.takes.destinations, &result.sends, &mut self.next);
        self.queues.enqueue(host, names, result.sends, &mut self.next);
        let register = self.host.register().clone();
        let mut block =
            self.host.begin_stored_block(input.time_ms, input.seed, input.predates_windows);
        effects::execute(&mut block, &input.submissions, planned, &result.refusals, verifier);
        for mut lost in block.take_lost_sends() {
            // Earlier releases matched the waiting sends even with a list that lacks its beginning.
            lost.incomplete_from.take_if(|_| input.is_of_earlier_release());
            self.recall.begin(lost);
        }
        self.doubted = self.queues.send(&mut block, &register, &mut self.recall, &mut self.next);
        self.returns.extend(std::mem::take(&mut self.next.returned));
        let flags = input.flags.unwrap_or_default();
        if input.is_first || flags.owes_checkpoint {
            block.mark_dirty();
        }
        if flags.is_vouched {
            block.record_operators_word();
        }
        let output = block.finish(digest, input.checkpoint_requested);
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
