//! The courier: it delivers the other ledgers' messages to an EVM ledger's gateway, and pays the gas.
//!
//! It is not trusted, and stores nothing. Relayers' deliveries will not do, because the contracts take
//! only aggregate certificates, and validators cast BLS votes only on request and on recent checkpoints.
//!
//! - `lane` keeps one transaction in flight for one source.
//! - `batch` decides how many messages that holds, and `turns` when a spare courier steps in.

mod batch;
mod context;
mod lane;
mod turns;

use std::convert::Infallible;
use std::sync::Arc;

use futures::StreamExt;
use tidewater_aggregator::{SharedChain, follow_register};
use tidewater_connector::{InboundEvent, connect_all};
use tidewater_evm::{Account, AccountKey, Error, Node, Result};
use tidewater_net::{Dialer, Network};
use tidewater_protocol::{LedgerId, VerifyingKey};
use tokio::sync::watch;
use tokio::task::JoinSet;

use self::context::Context;
use self::lane::LaneCourier;
use self::turns::Turns;

/// A courier for all lanes into one ledger.
pub struct Courier {
    /// The network.
    pub network: Network,
    /// The EVM ledger.
    pub ledger: LedgerId,
    /// A dialer whose key may read the messages to that ledger.
    pub dialer: Dialer,
    /// The chain's node.
    pub node: Node,
    /// The key of the account that pays.
    pub key: AccountKey,
    /// The key of the sealer that runs it, which fixes its turn on each lane. Any other courier
    /// always acts at once.
    pub sealer: Option<VerifyingKey>,
}

impl Courier {
    /// Runs for ever. Whatever fails on a lane is logged, and tried again.
    pub async fn run(self) -> Result<Infallible> {
        let context = Arc::new(Context {
            ledger: self.ledger,
            gateway: self.node.file().deployed()?.gateway,
            account: Account::start(self.node.clone(), self.key.clone()),
            node: self.node.clone(),
            dialer: self.dialer.clone(),
            committees: SharedChain::of(&self.network),
            channels: Default::default(),
            waiting: Default::default(),
        });
        loop {
            let network = self.network.latest();
            tokio::select! {
                _ = network.await_growth() => {}
                never = follow_register(&network, &self.dialer) => match never {},
                () = self.serve(&network, &context), if network.ledger(self.ledger).is_some() => {
                    return Err(Error::Invalid("a task of the courier ended unexpectedly".into()));
                }
            }
        }
    }

    /// Delivers from the ledgers of `network`, and tells each lane what the sealers' host says of it.
    async fn serve(&self, network: &Network, context: &Arc<Context>) {
        let (sources, destinations) = connect_all(network, &self.dialer, rand::random());
        let sealers = network.genesis().keys(self.ledger).map_or(&[][..], |it| &it.replicas);
        let index = sealers.iter().position(|it| Some(*it) == self.sealer);
        let is_open = Vec::from_iter(sources.iter().map(|_| watch::Sender::new(false)));
        let mut lanes = JoinSet::new();
        for (source, is_open) in sources.into_iter().zip(&is_open) {
            if source.ledger() != self.ledger {
                let turns = Turns::new(source.ledger(), index, sealers.len());
                lanes.spawn(LaneCourier::run(context.clone(), source, is_open.subscribe(), turns));
            }
        }
        let mut inbound = destinations[self.ledger.index()].inbound(&[]);
        let follow_host = async {
            while let Some(event) = inbound.next().await {
                if let InboundEvent::Lane(lane) = event
                    && let Some(is_open) = is_open.get(lane.source.index())
                {
                    is_open.send_replace(!lane.frozen && lane.paused.is_none());
                }
            }
        };
        tokio::select! {
            () = follow_host => {}
            _ = lanes.join_next() => {}
        }
    }
}
