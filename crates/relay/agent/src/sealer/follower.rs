//! A [`Replay`] with its history: it executes each block, and stores what the services read.

use std::sync::Arc;

use tidewater_connector::api::CommitRequest;
use tidewater_host::{Event, Host, HostSnapshot};
use tidewater_protocol::Header;

use super::agenda::Agenda;
use super::chain::ChainBlock;
use super::error::SealerError;
use super::log_reader::Position;
use super::replay::Replay;
use super::store::Store;
use crate::ledger::{Agent, AgentLedger, Executed};
use crate::outcomes::Outcomes;
use crate::records::Log;
use crate::state::{SNAPSHOT_BYTES, SNAPSHOT_STEPS, StepInput};
use crate::stored_history::{self, StoredHistory};
use crate::{AgentError, Config};

type Snapshot = (HostSnapshot, Position, Agenda, Outcomes, stored_history::Parts);

pub struct Follower<'a> {
    pub replay: Replay,
    pub ledger: AgentLedger,
    config: &'a Config,
    keep_bytes: u64,
    stored: StoredHistory,
    outcomes: Outcomes,
    /// The number of blocks since the snapshot, and the size of their records.
    since_snapshot: (u64, usize),
}

impl<'a> Follower<'a> {
    /// Goes on from the store's snapshot, or from the deployment.
    pub async fn load(
        agent: &Arc<Agent>,
        store: &Store,
        config: &'a Config,
        keep_bytes: u64,
    ) -> Result<Self, SealerError> {
        let unusable = |problem: String| SealerError::Store(store.path.clone(), problem);
        let snapshot = agent.records.load::<Snapshot>(Log::Snapshots, 0, 1).await;
        let (replay, outcomes, parts) = match snapshot.map_err(|it| unusable(it.to_string()))?.pop()
        {
            Some((_, (host, position, agenda, outcomes, parts))) => {
                let host = Host::restore(agent.host_config.clone(), host);
                let host = host.map_err(|it| unusable(it.to_string()))?;
                (Replay { host, position, agenda }, outcomes, parts)
            }
            None => {
                (Replay::new(agent.host_config.clone()), Outcomes::default(), Default::default())
            }
        };
        let (host, header) = (&replay.host, replay.host.header());
        // Later records may come from logs that were never checked, and any stored header gets signed.
        let blocks = [Log::Headers, Log::Deliveries].map(|log| (log, header.height.0 + 1));
        let pages = host.register().ledger_ids().flat_map(|to| {
            [Log::Messages(to), Log::Leaves(to)].map(|log| (log, header.lane_head(to).size))
        });
        store.truncate(blocks.into_iter().chain(pages))?;
        let stored = StoredHistory::new(host, parts);
        let ledger = AgentLedger::new(agent.clone(), host, &stored, [header.clone()].into());
        Ok(Self { replay, ledger, config, keep_bytes, stored, outcomes, since_snapshot: (0, 0) })
    }

    /// Executes and stores the chain's next block, and returns it unsigned.
    pub async fn execute(&mut self, block: &ChainBlock) -> Result<(Header, Executed), SealerError> {
        let agent = self.ledger.agent.clone();
        let (records, mut certificates) = (&agent.records, &agent.certificates);
        let (output, submissions) = self.replay.execute(block, &mut certificates)?;
        let (host, height) = (&self.replay.host, output.header.height.0);
        let input = StepInput { submissions, ..StepInput::default() };
        let kept = input.has_certificate().then(|| records.encode(Log::Deliveries, height, &input));
        let kept_bytes = kept.as_ref().map_or(0, |it| it.data.len());
        let mut request = CommitRequest::default();
        request.records.extend(self.stored.add(host, &output, kept_bytes, records));
        request.records.extend(kept);

        // No application is told of outcomes, but a message is kept until it has one.
        let settled = Vec::from_iter(output.events.iter().filter_map(|event| match event {
            Event::Settled(settled) => Some(settled.clone()),
            _ => None,
        }));
        let (outboxes, unread) = (&self.stored.outboxes, &mut CommitRequest::default());
        self.outcomes.report(&settled, host.register(), outboxes, records, unread).await?;

        self.since_snapshot.0 += 1;
        self.since_snapshot.1 += request.records.iter().map(|it| it.data.len()).sum::<usize>();
        // A restart then has the newest checkpoint among the headers in memory.
        if output.header.is_checkpoint
            && (self.since_snapshot.0 >= SNAPSHOT_STEPS || self.since_snapshot.1 >= SNAPSHOT_BYTES)
        {
            self.add_snapshot(&mut request);
            self.ledger.on_release(&self.stored.retention);
        }
        if !request.records.is_empty() {
            self.ledger.on_commit(&request.records, &request.releases);
            records.connector.commit(request).await.map_err(AgentError::from)?;
        }
        agent.metrics.on_events(&output.events);
        let state = (&self.replay.host, &self.stored.outboxes[..]);
        Ok((output.header, self.ledger.on_executed(state, input.submissions, output.events)))
    }

    fn add_snapshot(&mut self, request: &mut CommitRequest) {
        let Self { replay: Replay { host, position, agenda }, stored, outcomes, .. } = self;
        let (agent, height) = (&self.ledger.agent, host.header().height.0);
        let limits = (self.keep_bytes, &agent.signed_from.lock().clone()[..]);
        let (records, config) = (&agent.records, self.config);
        (request.releases, request.released_ranges) =
            stored.release(host, outcomes, config, limits);
        let parts = (&stored.outboxes, &stored.retention, &stored.usage);
        let snapshot = (host.snapshot(), &*position, &*agenda, &*outcomes, parts);
        request.records.push(records.encode(Log::Snapshots, height, &snapshot));
        request.deletions.push(Log::Snapshots.before(height));
        self.since_snapshot = (0, 0);
    }
}
