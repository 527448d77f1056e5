//! The state of a [`Host`] as an encodable value. Equal states have equal encodings.
//!
//! Restoring checks a snapshot's shape. It cannot tell whether the snapshot is authentic.

use std::{iter::repeat, sync::Arc};

use tidewater_protocol::{DecodeError, Frontier, Header, LightClient, TreeHead, canonical};

use crate::{History, Host, HostConfig, RelayState, budget::Limiter, limits::Limits};

/// The whole state of a [`Host`].
///
/// The snapshot and each of its fields implement `Encode` and `Decode`, so a ledger can store the
/// fields separately, or between fields of its own. It must add a version to what it stores.
///
/// The light clients are most of it: about 165 KB for each source with 40 validators. The other
/// fields start at about 3 KB together (journal/decisions/host.md).
#[derive(Clone)]
pub struct HostSnapshot {
    /// The last header, and [`Host::is_dirty`].
    pub tip: (Header, bool),
    /// By ledger: the outbound lanes' frontiers, the light clients, and the outbound lanes' sizes.
    pub lanes: (Vec<Frontier>, Vec<LightClient>, Vec<u64>),
    /// This ledger's past committees, and the evidence log.
    pub history: History,
    /// The positions, caps, inbound budgets and backlogs.
    pub limits: Limits,
    /// The outbound budgets and their use.
    pub limiter: Limiter,
}

canonical!(struct HostSnapshot { tip, lanes, history, limits, limiter });

impl Host {
    /// A copy of the whole state.
    pub fn snapshot(&self) -> HostSnapshot {
        let Self { header, dirty, frontiers, relay_state, limits, limiter, .. } = self.clone();
        let (clients, sent, history) = relay_state.into_parts();
        let (tip, lanes) = ((header, dirty), (frontiers, clients, sent));
        HostSnapshot { tip, lanes, history, limits, limiter }
    }

    /// The state from which `snapshot` was taken.
    pub fn restore(
        config: impl Into<Arc<HostConfig>>,
        snapshot: HostSnapshot,
    ) -> Result<Self, DecodeError> {
        let config: Arc<HostConfig> = config.into();
        let HostSnapshot { tip: (header, dirty), lanes, history, limits, limiter } = snapshot;
        let (frontiers, clients, sent) = lanes;
        let lengths = [frontiers.len(), clients.len(), sent.len(), limiter.ledgers()];
        let relay_state = RelayState::from_parts(config, clients, sent, history)?;
        let config = relay_state.config().clone();
        let ledgers = config.genesis.ledger_count();
        // A handover's header does not list the lanes that begin with the next epoch.
        let heads = header.outbound.iter().copied().chain(repeat(TreeHead::empty())).take(ledgers);
        if (header.network, header.ledger) != (config.genesis.network, config.ledger)
            || !frontiers.iter().map(Frontier::head).eq(heads)
        {
            return Err(DecodeError::Invalid("snapshot for this ledger"));
        }
        if lengths != [ledgers; 4] {
            return Err(DecodeError::Invalid("number of lanes"));
        }
        if !limits.is_well_formed(ledgers, config.genesis.register.asset_count()) {
            return Err(DecodeError::Invalid("limits"));
        }
        Ok(Self {
            config,
            header,
            dirty,
            frontiers,
            relay_state,
            limits,
            limiter,
            is_replaying: false,
        })
    }
}
