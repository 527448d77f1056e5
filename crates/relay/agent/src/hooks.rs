//! The agent's state machine without its clock, sockets and restore check, for the simulation. An honest
//! process, which only calls [`run`](crate::run), needs none of this.

use std::sync::Arc;

use tidewater_connector::LedgerError;
use tidewater_connector::api::{self, CommitRequest, Connector, OpenRequest};
use tidewater_host::{BlockEvents, Host, HostConfig, UncachedVerifier};
use tidewater_protocol::{
    Digest, Era, Height, LedgerId, MessageBatch, Sequence, SigningKey, Submission,
};
use tidewater_server::copy_check::Ground;

pub use crate::effects::{NoEvent, check_limit_order};
use crate::journal::Entry;
use crate::proof::{self, Basis, Proof, Reading, Run, Store};
use crate::records::Records;
use crate::replay::rules;
use crate::state::{State, StepInput};
use crate::{AgentError, Config, selection};

/// A session whose caller decides when each step is made. It releases no record for pruning.
pub struct Stepper {
    state: State,
    records: Records,
    lease: u64,
    has_stepped: bool,
}

/// What a running agent takes from its clock, its random numbers and its pool.
pub struct Step {
    /// The block's time.
    pub time_ms: u64,
    /// The salt of its messages.
    pub seed: Digest,
    /// Whether it takes sends, and makes a checkpoint.
    pub is_checkpoint: bool,
    /// The verified submissions that wait.
    pub waiting: Vec<Submission>,
    /// The most messages of each lane, and the most bytes of its sends.
    pub lane_share: (usize, usize),
}

/// A step, as the journal keeps it.
#[derive(Clone)]
pub struct JournalEntry(Entry);

impl JournalEntry {
    /// The step's number.
    pub fn step(&self) -> u64 {
        self.0.step
    }

    /// The digest of its header.
    pub fn digest(&self) -> Digest {
        self.0.digest
    }
}

/// What an active agent's files say when it starts again. Heights rise with eras, so it needs no era.
#[derive(Clone, Copy, Debug)]
pub struct OwnFiles {
    /// The height in `last_signed`, unless that file is missing.
    pub last_signed: Option<Height>,
    /// Whether that file is a copy.
    pub is_copy: bool,
    /// The high-water mark beside it.
    pub mark: Height,
    /// The journal's newest step.
    pub journal_step: Option<u64>,
    /// The store's last step.
    pub store_step: u64,
    /// Whether the operator has vouched for the store.
    pub has_word: bool,
}

impl OwnFiles {
    /// The ground on which the store counts as whole.
    pub fn ground(self, lacks_journal_step: bool) -> Ground {
        let Self { last_signed, is_copy, mark, journal_step, store_step, has_word } = self;
        let reading = last_signed.map(|it| Reading {
            is_copy,
            basis: Basis::Journal(Run::UNKNOWN),
            newest: (Era(0), it),
            time_ms: 0,
            mark: (Era(0), mark),
        });
        let doubt =
            proof::doubt(reading, journal_step, Store { step: store_step, ..Store::default() });
        Proof::of(doubt, || has_word).ground(lacks_journal_step)
    }
}

impl Stepper {
    /// Takes the lease, and replays the store.
    pub async fn open(
        config: Arc<HostConfig>,
        key: &SigningKey,
        connector: Arc<dyn Connector>,
        lease: u64,
    ) -> Result<Self, AgentError> {
        let ledger = config.genesis.register.ledger_name(config.ledger);
        let last = connector.open(OpenRequest { version: api::VERSION, lease, ledger }).await?;
        let records = Records::new(connector, key, config.genesis_digest());
        let (state, _) = State::load(config, &records, last, &mut UncachedVerifier).await?;
        Ok(Self { state, records, lease, has_stepped: false })
    }

    /// The relay's state after the last step.
    pub fn host(&self) -> &Host {
        &self.state.host
    }

    /// Whether the connector has yet to be told something that the last step found out.
    pub fn has_reports(&self) -> bool {
        self.state.has_reports()
    }

    /// The sends that the last step has made messages. Only the next step tells the connector.
    pub fn newly_numbered(&self) -> impl Iterator<Item = u64> {
        self.state.pending().numbered.iter().map(|it| it.send)
    }

    /// Commits and executes a step. Its header may be signed once the journal has the result.
    pub async fn step(
        &mut self,
        step: Step,
    ) -> Result<(JournalEntry, BlockEvents<NoEvent>), AgentError> {
        let (Self { state, records, lease, has_stepped }, verifier) = (self, &mut UncachedVerifier);
        let input = StepInput {
            parent: state.host.header().digest(),
            time_ms: step.time_ms,
            is_first: !std::mem::replace(has_stepped, true),
            checkpoint_requested: step.is_checkpoint,
            submissions: selection::for_step(&state.host, step.waiting, step.lane_share.0 as u64),
            takes: state.takes(step.is_checkpoint, Vec::new(), step.lane_share),
            seed: Some(step.seed),
            predates_windows: false,
            flags: Some(state.flags()),
        };
        let config = default_config(state);
        let request = state.request(&input, records, &config, u64::MAX, &[]);
        let mut request = CommitRequest { lease: *lease, ..request };
        let planned = state.plan(&input, &mut request, records, verifier).await?;
        let result = records.connector.commit(request).await?;
        let events = state.execute(&input, &planned, result, records, verifier)?;
        let (step, digest) = (state.step(), state.host.header().digest());
        Ok((JournalEntry(Entry { step, digest, input, result: state.result() }), events))
    }

    /// Replays the next step from the journals' entries for it, and returns whether there is one. After an
    /// error the session must be opened again.
    pub async fn replay(
        &mut self,
        entries: Vec<JournalEntry>,
        cancels_conflicts: bool,
    ) -> Result<bool, AgentError> {
        let Self { state, records, lease, .. } = self;
        let entries = entries.into_iter().map(|it| it.0).collect();
        let Some(entry) = rules::choose(state.host.header().digest(), entries)? else {
            return Ok(false);
        };
        let config = default_config(state);
        let request = rules::repeat(state, entry, records, &config, &mut UncachedVerifier).await?;
        records
            .connector
            .replay(CommitRequest { lease: *lease, cancels_conflicts, ..request })
            .await?;
        Ok(true)
    }

    /// The messages to `destination` from number `first` on. It may block, unless they are the last step's.
    pub fn sent(
        &self,
        destination: LedgerId,
        first: Sequence,
    ) -> Result<MessageBatch, LedgerError> {
        let size = self.host().header().lane_head(destination).size;
        let outbox = &self.state.stored.outboxes[destination.index()];
        Ok(outbox.read_messages(first..Sequence(size), size, usize::MAX, &self.records)?.messages)
    }
}

/// A step reads only the retention from it.
fn default_config(state: &State) -> Config {
    Config::new("".into(), state.host.config().ledger, "".into(), ([0; 4], 0).into())
}
