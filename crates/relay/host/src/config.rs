//! The configuration of a [`Host`](crate::Host). Every replica of a ledger must use the same one.

use tidewater_protocol::{Genesis, LedgerId};

use crate::{InvalidSend, MAX_FUEL, Payload, SendRequest, budget::Cost, limits::LimitsConfig};

/// A ledger's place in the network, and the limits that it starts with.
#[derive(Clone, Debug)]
pub struct HostConfig {
    /// The network's root of trust.
    pub genesis: Genesis,
    /// This ledger.
    pub ledger: LedgerId,
    /// The number of assets.
    pub assets: u16,
    /// The most unacknowledged messages on an outbound lane. Refunds and announcements are exempt.
    pub lane_limit: u64,
    /// The initial cap and budget of every lane. All ledgers of a network start with the same.
    pub limits: LimitsConfig,
    /// The longest memo, notice or call input that each destination accepts.
    pub max_payloads: Vec<usize>,
    /// The most that one transaction can cost this ledger's own budget.
    pub max_local_cost: Cost,
}

impl HostConfig {
    /// Checks that the destination can apply `request`. Sizes are enforced only here, at the source.
    pub fn check_send(&self, request: &SendRequest) -> Result<(), InvalidSend> {
        let &SendRequest { destination, ref payload, .. } = request;
        if destination == self.ledger || destination.index() >= self.genesis.ledgers.len() {
            return Err(InvalidSend::NoLane { destination });
        }
        let (found, limit) = (payload.data().len(), self.max_payloads[destination.index()]);
        match *payload {
            Payload::Transfer { asset, .. } if asset.0 >= self.assets => {
                Err(InvalidSend::UnknownAsset { asset })
            }
            Payload::Call { fuel, .. } if fuel > MAX_FUEL => {
                Err(InvalidSend::TooMuchFuel { found: fuel, limit: MAX_FUEL })
            }
            _ if found > limit => Err(InvalidSend::TooLarge { found, limit }),
            _ => Ok(()),
        }
    }
}
