//! Reads the newest copy of a connector's store, whose ledger has ended (succession.md). It takes no
//! lease, and makes no step.

use std::ops::Range;
use std::sync::Arc;

use tidewater_connector::LedgerError;
use tidewater_connector::api::{Connector, StepResult};
use tidewater_host::{Applied, BlockEvents, Event, Host, UncachedVerifier};
use tidewater_net::Network;
use tidewater_protocol::{
    AssetId, AssetInfo, Delivery, Digest, Header, LedgerId, MessageBatch, Register, Sequence,
};
use tokio::task::spawn_blocking;

use crate::effects::NoEvent;
use crate::records::{Log, Records};
use crate::state::{State, deliveries_of};
use crate::{AgentError, host_config};

const READ_BYTES: usize = 4 << 20;

/// A copy of an ended ledger's store, whose steps have been replayed.
pub struct EndedStore {
    state: State,
    records: Records,
}

impl EndedStore {
    /// Replays the store of `ledger`, whose `last` step is known. The agent's key may have been lost with
    /// the rest, so the records' tags are not checked. Each step must still name the header before it.
    pub async fn read(
        network: &Network,
        ledger: LedgerId,
        connector: Arc<dyn Connector>,
        last: StepResult,
    ) -> Result<Self, AgentError> {
        let admission = network.admission(ledger).unwrap_or_default();
        let config = Arc::new(host_config(network, ledger, admission, Digest::default()));
        let records = Records::without_key(connector);
        let (state, _) = State::load(config, &records, last, &mut UncachedVerifier).await?;
        Ok(Self { state, records })
    }

    /// The relay's state after the last step.
    pub fn host(&self) -> &Host {
        &self.state.host
    }

    /// The asset of the network's `newest` register that the store's books call `name`. After a recovery that
    /// may not be the register's name.
    pub fn asset(&self, name: &str, newest: &Register) -> Option<AssetId> {
        let known = self.state.asset_names.find(self.host().register().assets(), name);
        known.or_else(|| self.later_assets(newest).find(|it| it.1.name == name).map(|it| it.0))
    }

    /// The assets that the `newest` register has added since the copy, under names that mean nothing else
    /// in the store's books.
    pub fn later_assets<'a>(
        &'a self,
        newest: &'a Register,
    ) -> impl Iterator<Item = (AssetId, &'a AssetInfo)> {
        let known = self.host().register().assets();
        let later = newest.asset_ids().zip(newest.assets()).skip(known.len());
        later.filter(|it| !self.state.asset_names.is_taken(known, &it.1.name))
    }

    /// The sends that the last step has made messages. Only the next step would have told the store.
    pub fn newly_numbered(&self) -> impl Iterator<Item = u64> {
        self.state.pending().numbered.iter().map(|it| it.send)
    }

    /// The first messages of `range` on the lane to `destination`. `None` if the first is pruned.
    pub async fn messages(
        &self,
        destination: LedgerId,
        range: Range<Sequence>,
    ) -> Result<Option<MessageBatch>, LedgerError> {
        let size = self.host().header().lane_head(destination).size;
        let outbox = self.state.stored.outboxes[destination.index()].clone();
        let records = self.records.clone();
        let read = spawn_blocking(move || outbox.read_messages(range, size, READ_BYTES, &records));
        match read.await.map_err(|error| LedgerError::Unavailable(error.to_string()))? {
            Err(LedgerError::Pruned) => Ok(None),
            batch => Ok(Some(batch?.messages)),
        }
    }

    /// Calls `visit` with each kept event that applied messages from `source` beyond the first `known`,
    /// and with its step's deliveries.
    pub async fn visit_applied(
        &self,
        source: LedgerId,
        known: Sequence,
        mut visit: impl FnMut(&Applied, &[Delivery]),
    ) -> Result<(), AgentError> {
        let mut on_block = async |(header, events): (Header, BlockEvents<NoEvent>)| {
            let applied = events.iter().filter_map(|event| match event {
                Event::Applied(it) if it.source == source && it.sequences.end > known => Some(it),
                _ => None,
            });
            for event in applied {
                let input = self.records.load(Log::Deliveries, header.height.0, 1).await?.pop();
                visit(event, &deliveries_of(header.height.0, input));
            }
            Ok::<_, AgentError>(())
        };
        let mut next = 0;
        while let blocks = self.records.load(Log::Headers, next, 1024).await?
            && let Some((last, _)) = blocks.last()
        {
            next = last + 1;
            for (_, block) in blocks {
                on_block(block).await?;
            }
        }
        // Only the next step would have stored the last block.
        for it in self.state.pending().records.iter().filter(|it| it.log == Log::Headers.number()) {
            on_block(self.records.decode(Log::Headers, it.position, it.data.clone())?).await?;
        }
        Ok(())
    }
}
