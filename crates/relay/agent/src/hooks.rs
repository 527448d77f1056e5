//! The agent's state machine without its clock, sockets and restore check, for the simulation. An honest
//! process, which only calls [`run`](crate::run), needs none of this.

use std::sync::Arc;

use tidewater_connector::LedgerError;
use tidewater_connector::api::{self, CommitRequest, Connector, OpenRequest};
use tidewater_host::{BlockEvents, Host, HostConfig, UncachedVerifier};
use tidewater_protocol::{Digest, LedgerId, MessageBatch, Sequence, SigningKey, Submission};

pub use crate::effects::{NoEvent, check_limit_order};
use crate::records::Records;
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

    /// Commits and executes a step. Returns the submissions that it has chosen, and its events.
    pub async fn step(
        &mut self,
        step: Step,
    ) -> Result<(Vec<Submission>, BlockEvents<NoEvent>), AgentError> {
        let (Self { state, records, lease, has_stepped }, verifier) = (self, &mut UncachedVerifier);
        let input = StepInput {
            parent: state.host.header().digest(),
            time_ms: step.time_ms,
            is_first: !std::mem::replace(has_stepped, true),
            checkpoint_requested: step.is_checkpoint,
            submissions: selection::for_step(&state.host, step.waiting, step.lane_share.0 as u64),
            takes: state.takes(step.is_checkpoint, Vec::new(), step.lane_share),
            seed: Some(step.seed),
            flags: Some(state.flags()),
        };
        // Only the retention is read from it.
        let config =
            Config::new("".into(), state.host.config().ledger, "".into(), ([0; 4], 0).into());
        let request = state.request(&input, records, &config, u64::MAX, &[]);
        let mut request = CommitRequest { lease: *lease, ..request };
        let planned = state.plan(&input, &mut request, records, verifier).await?;
        let result = records.connector.commit(request).await?;
        let events = state.execute(&input, &planned, result, records, verifier)?;
        Ok((input.submissions, events))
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
