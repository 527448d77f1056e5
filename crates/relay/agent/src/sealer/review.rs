//! The owner's own derivation of the actions that are due. It replays the chain as a sealer does, and
//! trusts no sealer.

use std::path::Path;
use std::sync::Arc;

use tidewater_host::{Host, HostConfig, HostSnapshot, UncachedVerifier};
use tidewater_net::durable_file;
use tidewater_protocol::{Bytes, Decode, Digest, Encode};

use super::action::Action;
use super::chain::{Chain, Recorded};
use super::contract_state::ContractState;
use super::log_reader::{LogReader, ReadError};
use super::proposals::due_actions;
use super::replay::Replay;

/// A replay of a chain, without its history.
pub struct Review {
    replay: Replay,
    executed: Vec<Action>,
}

impl Review {
    /// Begins at the deployment.
    pub fn new(config: HostConfig) -> Self {
        Self { replay: Replay::new(config), executed: Vec::new() }
    }

    /// Goes on from what [`Self::save`] has written. A missing or unusable file only costs time.
    pub fn load(config: HostConfig, cache: &Path) -> Self {
        let config = Arc::new(config);
        let read = || {
            let (sum, state): (Digest, Bytes) =
                Decode::from_bytes(std::fs::read(cache).ok()?.into()).ok()?;
            (sum == checksum(&config, &state)).then_some(())?;
            let (host, position, agenda): (HostSnapshot, _, _) = Decode::from_bytes(state).ok()?;
            Some(Replay { host: Host::restore(config.clone(), host).ok()?, position, agenda })
        };
        Self { replay: read().unwrap_or_else(|| Replay::new(config.clone())), executed: Vec::new() }
    }

    /// Writes the state to the file `cache`, which holds the ledger's positions and claims.
    pub fn save(&self, cache: &Path) -> std::io::Result<()> {
        let Replay { host, position, agenda } = &self.replay;
        let state = (host.snapshot(), position, agenda).to_bytes();
        durable_file::create_private(cache, &(checksum(host.config(), &state), &state).to_bytes())
    }

    /// The host after the last block that was read.
    pub fn host(&self) -> &Host {
        &self.replay.host
    }

    /// The actions in the blocks that have been read since this was created or loaded.
    pub fn executed(&self) -> &[Action] {
        &self.executed
    }

    /// Reads the chain up to its newest final block, and returns the actions that are due there.
    pub async fn due_actions(&mut self, chain: &dyn Chain) -> Result<Vec<Action>, ReadError> {
        let mut reader = LogReader::new(self.replay.position);
        let at = loop {
            let (blocks, is_at_end) = reader.next(chain).await?;
            for block in &blocks {
                self.replay.execute(block, &mut UncachedVerifier)?;
                self.executed.extend(block.events.iter().filter_map(|(_, event)| match event {
                    Recorded::Acted(action) => Some(action.clone()),
                    _ => None,
                }));
            }
            if let Some(at) = self.replay.position.last.filter(|_| is_at_end) {
                break at;
            }
        };
        let mut contracts = ContractState::default();
        contracts.check(&self.replay.host, at, chain).await?;
        Ok(due_actions(&self.replay, &contracts))
    }
}

fn checksum(config: &HostConfig, state: &[u8]) -> Digest {
    let named = (config.genesis_digest(), Digest::of(state));
    Digest::tagged("tidewater/evm-review/1", &named.to_bytes())
}
