//! Two ledgers on loopback. Replica 0 of each has a given behaviour, and the others are honest.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_ledger_rpc::pb::{ledger_server::LedgerServer, relay_server::RelayServer};
use tidewater_ledger_state::{AccountId, Action, AssetId, Item, Payload, SendRequest, Transaction};
use tidewater_net::{
    LedgerEntry, Network, NetworkFile, Parameters, ReplicaEntry, listen, serve,
    tonic::service::Routes,
};
use tidewater_protocol::{
    BatchWithProof, Delivery, Digest, LedgerId, Rules, SigningKey, Submission, testing,
};
use tokio::{net::TcpListener, task::JoinSet};

use crate::{
    chain::Chain,
    replica::{Behaviour, Replica},
};

pub const ACCOUNTS: u64 = 8;

pub struct TestNetwork {
    pub file: Network,
    pub chains: [Arc<Chain>; 2],
    /// What each ledger's [`Behaviour::Stale`] or [`Behaviour::Forked`] replicas serve.
    pub stale_chains: [Arc<Chain>; 2],
    _servers: JoinSet<()>,
}

pub fn owner() -> SigningKey {
    SigningKey::from_seed([7; 32])
}

fn describe(ledger: LedgerId, listeners: &[TcpListener], behaviour: Behaviour) -> LedgerEntry {
    let replica = |(index, listener): (u16, &TcpListener)| ReplicaEntry {
        identity: testing::replica_key(ledger, index).verifying_key(),
        address: match (index, behaviour) {
            (0, Behaviour::Dead) => "127.0.0.1:1".into(),
            (_, Behaviour::CutOff(replicas)) if index >= replicas => "127.0.0.1:1".into(),
            _ => listener.local_addr().expect("an address").to_string(),
        },
    };
    LedgerEntry {
        name: testing::ledger_info(ledger).name,
        kind: Default::default(),
        max_clock_skew_ms: None,
        limits: None,
        accounts: ACCOUNTS,
        keys_digest: Digest::default(),
        max_payload: LedgerEntry::MAX_PAYLOAD,
        addresses: Default::default(),
        governors: (0..2).map(|i| testing::governor_key(ledger, i).verifying_key()).collect(),
        governor_quorum: 2,
        replicas: (0..).zip(listeners).map(replica).collect(),
    }
}

impl TestNetwork {
    pub fn start(behaviour: Behaviour) -> Self {
        let port = |_| listen(([127, 0, 0, 1], 0).into()).expect("a free port");
        let ledgers = [0, 1].map(|ledger| (LedgerId(ledger), [0; 4].map(port)));
        let network_file = NetworkFile {
            rules: Rules::NEWEST,
            earlier_changes: Vec::new(),
            archives: Vec::new(),
            addresses: Default::default(),
            open: false,
            access: None,
            clients: Vec::new(),
            relayers: Vec::new(),
            parameters: Parameters::default(),
            ledgers: ledgers.iter().map(|(id, ports)| describe(*id, ports, behaviour)).collect(),
            assets: tidewater_protocol::AssetInfo::defaults(2),
            validators: tidewater_net::ValidatorEntry::join(
                &testing::committee(0..4),
                &testing::addresses(&testing::committee(0..4)),
            ),
        };
        let network = Network::new(network_file).expect("a valid network");
        let keys = Bytes::from(owner().verifying_key().0.repeat(ACCOUNTS as usize));
        let mut servers = JoinSet::new();
        let stale_chains =
            [0, 1].map(|it| Chain::new(network.genesis(), LedgerId(it), keys.clone()));
        let chains = ledgers.map(|(ledger, listeners)| {
            let chain = Chain::new(network.genesis(), ledger, keys.clone());
            for (index, listener) in (0..).zip(listeners) {
                let replica = Replica(
                    match behaviour {
                        Behaviour::CutOff(_) => Chain::new(network.genesis(), ledger, keys.clone()),
                        Behaviour::Stale if index < 2 => stale_chains[ledger.index()].clone(),
                        Behaviour::Forked(one) if index == one => {
                            stale_chains[ledger.index()].clone()
                        }
                        _ => chain.clone(),
                    },
                    match (index, behaviour) {
                        (_, Behaviour::HidesEvents(count)) if index < count => behaviour,
                        (3, Behaviour::Forgetful)
                        | (1.., Behaviour::HidesEvents(_) | Behaviour::HidesDeliveries) => {
                            Behaviour::Distant
                        }
                        (0, _)
                        | (1, Behaviour::Stale)
                        | (_, Behaviour::PrunesAt(..))
                        | (_, Behaviour::Pruned | Behaviour::Skipped(_) | Behaviour::Forgetful) => {
                            behaviour
                        }
                        (2.., Behaviour::Stale)
                        | (_, Behaviour::Throttler | Behaviour::HidesRows) => Behaviour::Slow,
                        (_, Behaviour::Starved) => Behaviour::Forgetful,
                        (_, Behaviour::Early) => Behaviour::Late,
                        _ => Behaviour::Honest,
                    },
                );
                servers.spawn(async move {
                    let key = testing::replica_key(ledger, index);
                    let routes = Routes::new(LedgerServer::new(replica.clone()))
                        .add_service(RelayServer::new(replica));
                    serve(listener, &key, routes).await.expect("a thread");
                });
            }
            chain
        });
        Self { file: network, chains, stale_chains, _servers: servers }
    }

    /// Signs a transfer from an account of ledger 0 to account `to` of ledger 1.
    pub fn transfer(&self, from: u64, nonce: u64, to: u64, amount: u128) -> Transaction {
        let payload = Payload::Transfer { asset: AssetId(0), amount, reference: Bytes::new() };
        let order = SendRequest {
            destination: LedgerId(1),
            to: AccountId(to).into(),
            expires_ms: None,
            payload,
        };
        let action = Action::Send(vec![order]);
        Transaction::sign(self.file.id(), LedgerId(0), AccountId(from), nonce, action, &owner())
            .expect("a small transaction")
    }

    /// Delivers all that ledger 0 has sent to ledger 1.
    pub fn deliver(&self) {
        self.deliver_from(&self.chains[0]);
    }

    /// Builds a conflicting history of ledger 0 that holds only these transactions.
    pub fn other_history(&self, transactions: Vec<Transaction>) -> Arc<Chain> {
        let keys = Bytes::from(owner().verifying_key().0.repeat(ACCOUNTS as usize));
        let chain = Chain::new(self.file.genesis(), LedgerId(0), keys);
        chain.finalize(transactions.into_iter().map(Item::Transaction).collect());
        chain
    }

    pub fn deliver_from(&self, source: &Chain) {
        self.deliver_between(source, &self.chains[1]);
    }

    pub fn deliver_between(&self, source: &Chain, destination: &Chain) {
        let checkpoint = source.tip().header.checkpoint();
        let size = checkpoint.lane(LedgerId(1)).expect("a lane").size;
        let delivery = Delivery {
            certificate: testing::certify(&checkpoint, &self.file.genesis().committee),
            batch: BatchWithProof::build(&source.tree(), source.run(0, size), size).expect("held"),
        };
        destination.finalize(vec![Submission::Delivery(delivery).into()]);
    }
}
