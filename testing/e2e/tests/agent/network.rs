//! A network of agents over [`MemoryConnector`]s, and the checks that every test ends with.

use std::collections::{BTreeMap, HashMap};
use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tidewater_connector::api::{EffectKind, Outgoing, socket};
use tidewater_connector::pb::{
    self, diagnostics_client::DiagnosticsClient, relay_client::RelayClient,
};
use tidewater_connector::{Destination, Source, SubmitResult, connect_all};
use tidewater_deploy::{Kind, NetworkDir, Shape, Supervisor, Topology, init};
use tidewater_net::{Channel, NodeName};
use tidewater_protocol::{
    Decode, Digest, Era, Header, Lane, LedgerId, LimitChange, LimitOrder, SignedHeader, Submission,
};
use tokio::runtime::Runtime;

use crate::driver::{Workspace, eventually};
use crate::memory_connector::{MemoryConnector, Stage, Store};

pub const NAMES: [&str; 6] = ["london", "frankfurt", "new-york", "tokyo", "singapore", "zurich"];
pub const BINARY: &str = env!("CARGO_BIN_EXE_e2e_tidewater");

pub fn agent(ledger: usize) -> NodeName {
    NodeName::Replica(LedgerId(ledger as u16), 0)
}

/// A transfer of EUR from alice to bob.
pub fn transfer(destination: usize, amount: u128) -> Outgoing {
    Outgoing { asset: "EUR".into(), amount: amount.to_string(), ..notice(destination, 0) }
}

/// A notice of this many bytes from alice to bob.
pub fn notice(destination: usize, bytes: usize) -> Outgoing {
    let (sender, recipient, data) = ("alice".into(), "bob".into(), vec![b'x'; bytes].into());
    Outgoing {
        destination: NAMES[destination].into(),
        sender,
        recipient,
        data,
        ..Outgoing::default()
    }
}

/// Every header that a ledger was seen to sign, and the heights at which it signed two.
#[derive(Default)]
struct SeenHeaders {
    digests: HashMap<(LedgerId, Era, u64), Digest>,
    forks: Vec<(LedgerId, u64)>,
}

impl SeenHeaders {
    fn add(&mut self, header: &Header, is_first_of_era: bool) {
        let own = (header.height.0, header.digest());
        let parent = (!is_first_of_era).then(|| (header.height.0 - 1, header.parent));
        for (height, digest) in [own].into_iter().chain(parent) {
            if *self.digests.entry((header.ledger, header.era, height)).or_insert(digest) != digest
            {
                self.forks.push((header.ledger, height));
            }
        }
    }
}

pub struct Network {
    pub supervisor: Arc<Supervisor>,
    pub connectors: Vec<Arc<MemoryConnector>>,
    pub sources: Vec<Arc<dyn Source>>,
    pub destinations: Vec<Arc<dyn Destination>>,
    seen: Arc<Mutex<SeenHeaders>>,
    pub runtime: Runtime,
    pub dir: NetworkDir,
    pub workspace: Workspace,
}

impl Network {
    /// Starts this many agents, four validators and a relayer.
    pub fn start(ledgers: usize, configure: impl FnOnce(&mut Topology)) -> Self {
        Self::of_kinds(&vec![Kind::Connector; ledgers], configure)
    }

    /// The same, with any reference ledgers after the agents.
    pub fn of_kinds(kinds: &[Kind], configure: impl FnOnce(&mut Topology)) -> Self {
        let (workspace, ledgers) = (Workspace::new(), kinds.len() as u16);
        let shape = Shape { ledgers, replicas: 1, validators: 4, relayers: 1, accounts: 300 };
        let mut topology =
            Topology::local_with_kinds(shape, kinds, Ipv4Addr::LOCALHOST.into()).unwrap();
        topology.parameters.checkpoint_ms = 10.try_into().unwrap();
        configure(&mut topology);
        let dir = init(&topology, &workspace.path(".tidewater")).unwrap();
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build();
        let (runtime, host) = (runtime.unwrap(), dir.local().unwrap());
        let (sources, destinations) =
            runtime.block_on(async { connect_all(dir.network(), dir.dialer(), 0) });
        let (supervisor, seen) = (Arc::new(Supervisor::new().unwrap()), Arc::default());
        let mut network = Self {
            supervisor,
            connectors: Vec::new(),
            sources,
            destinations,
            seen,
            runtime,
            dir,
            workspace,
        };
        for ledger in 0..kinds.iter().filter(|kind| **kind == Kind::Connector).count() {
            network.add_connector();
            network.watch(network.channel(ledger, None));
        }
        host.nodes().into_iter().for_each(|name| network.start_node(name));
        network
    }

    /// Serves a new connector for the next ledger.
    pub fn add_connector(&mut self) {
        let path = self.workspace.host().socket(agent(self.connectors.len())).unwrap();
        let connector = Arc::<MemoryConnector>::default();
        self.connectors.push(connector.clone());
        self.runtime.spawn(async move { socket::serve(connector, &path).await.unwrap() });
    }

    /// Sets a key in a node's configuration file.
    pub fn configure(&self, file: &Path, key: &str, value: impl Into<toml::Value>) {
        let mut table: toml::Table = std::fs::read_to_string(file).unwrap().parse().unwrap();
        table.insert(key.into(), value.into());
        std::fs::write(file, table.to_string()).unwrap();
    }

    /// Starts a node, after killing its process if it has one.
    pub fn start_node(&self, name: NodeName) {
        self.supervisor.start(name, self.workspace.host().launch(name, Path::new(BINARY))).unwrap();
    }

    /// Kills ledger 0's agent, and removes what it knows of its own signatures, as on a new machine.
    pub fn lose_agents_disk(&self) {
        self.supervisor.kill(agent(0));
        let file = self.workspace.host().folder().join("ledger-0-0.last-signed");
        std::fs::remove_dir_all(file.with_added_extension("journal")).unwrap();
        std::fs::remove_file(file).unwrap();
    }

    pub fn log(&self, name: NodeName) -> String {
        std::fs::read_to_string(self.workspace.host().log(name)).unwrap_or_default()
    }

    pub fn store(&self, ledger: usize) -> MutexGuard<'_, Store> {
        self.connectors[ledger].store()
    }

    pub fn balance(&self, ledger: usize, account: &'static str) -> i128 {
        self.store(ledger).balance(account)
    }

    /// Replaces a ledger's store by a `backup`, and waits until its agent has refused that.
    pub fn restore(&self, ledger: usize, backup: &Store) {
        self.supervisor.kill(agent(ledger));
        *self.store(ledger) = backup.clone();
        self.connectors[ledger].run.lock().unwrap().push('+');
        self.start_node(agent(ledger));
        eventually(|| self.metric(ledger, "ledger_blocks_lost") == Some(1.0));
    }

    /// Brings a restored store forward and opens its gate, as its owner does.
    pub fn replay(&self, ledger: usize) {
        let config = self.workspace.host().config(agent(ledger));
        for command in ["replay", "open-gate"] {
            let line = format!("agent {command} --config {} --server memory", config.display());
            let output = self.workspace.command(&line).output().unwrap();
            assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        }
        eventually(|| self.metric(ledger, "agent_active") == Some(1.0));
    }

    /// Makes a send, and returns its id.
    pub fn send(&self, ledger: usize, send: Outgoing) -> u64 {
        self.store(ledger).send(send)
    }

    /// Makes a send, and returns its outcome.
    #[track_caller]
    pub fn outcome(&self, ledger: usize, send: Outgoing) -> Stage {
        let id = self.send(ledger, send);
        eventually(|| has_ended(&self.store(ledger).stage(id)));
        self.store(ledger).stage(id)
    }

    /// A connection to a ledger's agent, at its usual address or at another.
    pub fn channel(&self, ledger: usize, address: Option<SocketAddr>) -> Channel {
        let mut contact = self.dir.network().replica_contacts(LedgerId(ledger as u16)).remove(0);
        contact.address = address.map_or(contact.address, |it| it.to_string());
        self.dir.dialer().channel(&contact)
    }

    /// Records each header that the agent on `channel` shows, and each one's parent.
    pub fn watch(&self, channel: Channel) {
        let (seen, mut client) = (self.seen.clone(), RelayClient::new(channel));
        self.runtime.spawn(async move {
            let mut era = Era(0);
            loop {
                if let Ok(reply) = client.latest_header(pb::LatestHeaderRequest::default()).await {
                    let header =
                        SignedHeader::from_bytes(reply.into_inner().finality).unwrap().header;
                    seen.lock()
                        .unwrap()
                        .add(&header, header.era != std::mem::replace(&mut era, header.era));
                }
                tokio::time::sleep(Duration::from_millis(3)).await;
            }
        });
    }

    pub fn condition(&self, ledger: usize) -> Option<pb::ConditionReply> {
        let mut client = DiagnosticsClient::new(self.channel(ledger, None));
        self.runtime
            .block_on(client.condition(pb::ConditionRequest {}))
            .ok()
            .map(|it| it.into_inner())
    }

    /// The value of an agent's metric, whose name includes its labels.
    pub fn metric(&self, ledger: usize, name: &str) -> Option<f64> {
        metric_at(self.workspace.host().metrics(agent(ledger))?, name)
    }

    /// Submits until the ledger says that it already has the submission.
    #[track_caller]
    pub fn submit(&self, ledger: usize, submission: Submission) {
        let submit = || self.runtime.block_on(self.destinations[ledger].submit(submission.clone()));
        eventually(|| submit() == SubmitResult::Redundant);
    }

    /// The order with this `number` of the governors of `destination`, about the lane from `source`.
    pub fn order(
        &self,
        source: u16,
        destination: u16,
        number: u64,
        change: LimitChange,
    ) -> Submission {
        let lane = Lane { source: LedgerId(source), destination: LedgerId(destination) };
        let (mut order, faucet) =
            (LimitOrder::new(lane, number, change), self.dir.faucet().unwrap());
        for index in 0..2 {
            order.approve(
                self.dir.network().id(),
                index,
                &faucet.governor(lane.destination, index),
            );
        }
        Submission::LimitOrder(order)
    }

    /// Waits until every send has ended, and then checks the stores against each other.
    #[track_caller]
    pub fn audit(&self) {
        let ledgers = 0..self.connectors.len();
        let is_settled = |it| self.store(it).sends.iter().all(|(_, stage)| has_ended(stage));
        eventually(|| ledgers.clone().all(is_settled));
        let stores = Vec::from_iter(ledgers.map(|it| self.store(it).clone()));
        for (source, store) in stores.iter().enumerate() {
            assert_eq!(store.violations, [""; 0]);
            for (destination, other) in stores.iter().enumerate() {
                audit_lane(store, NAMES[source], other, NAMES[destination]);
            }
        }
        self.assert_no_fork();
    }

    #[track_caller]
    pub fn assert_no_fork(&self) {
        let seen = self.seen.lock().unwrap();
        assert!(!seen.digests.is_empty() && seen.forks.is_empty(), "forks: {:?}", seen.forks);
        drop(seen);
        for destination in &self.destinations {
            let evidence = self.runtime.block_on(destination.evidence());
            assert!(evidence.iter().all(Vec::is_empty), "{evidence:?}");
        }
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.supervisor.stop();
        for name in self.workspace.host().nodes().into_iter().filter(|_| std::thread::panicking()) {
            let log = self.log(name);
            eprintln!(
                "--- {name}\n{}",
                &log[log.floor_char_boundary(log.len().saturating_sub(3000))..]
            );
        }
    }
}

fn has_ended(stage: &Stage) -> bool {
    matches!(stage, Stage::Delivered | Stage::Refused(_) | Stage::Returned(_))
}

/// Checks that exactly the delivered sends were applied, once, in order and unchanged, and that
/// each refused transfer was refunded once.
#[track_caller]
fn audit_lane(source: &Store, from: &str, destination: &Store, to: &str) {
    let numbered = source.numbered.get(to).into_iter().flatten();
    let sent = numbered.map(|(sequence, id)| (*sequence, &source.sends[*id as usize]));
    let delivered = sent.clone().filter(|(_, (_, stage))| *stage == Stage::Delivered);
    let delivered = delivered
        .map(|(sequence, (it, _))| (sequence, &it.sender, &it.recipient, &it.amount, &it.data));
    let is_message = |kind| matches!(kind, EffectKind::Transfer | EffectKind::Notice);
    let applied = destination
        .effects
        .iter()
        .filter(|(it, is_applied)| *is_applied && it.source == from && is_message(it.kind()));
    let applied =
        applied.map(|(it, _)| (it.sequence, &it.sender, &it.recipient, &it.amount, &it.data));
    assert!(delivered.eq(applied), "{to} did not apply exactly what {from} was told was delivered");

    let refused =
        sent.filter(|(_, (it, stage))| matches!(stage, Stage::Refused(_)) && !it.asset.is_empty());
    let refused = refused.map(|(sequence, (it, _))| (sequence, (&it.sender, &it.amount)));
    let refunds =
        source.effects.iter().filter(|(it, _)| it.source == to && it.kind() == EffectKind::Refund);
    let refunds =
        Vec::from_iter(refunds.map(|(it, _)| (it.refund_of, (&it.recipient, &it.amount))));
    assert_eq!(Vec::from_iter(BTreeMap::from_iter(refused)), refunds);
}

pub fn metric_at(address: SocketAddr, name: &str) -> Option<f64> {
    let mut socket = TcpStream::connect(address).ok()?;
    socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").ok()?;
    let (text, name) = (std::io::read_to_string(socket).ok()?, format!("tidewater_{name} "));
    text.lines().find_map(|line| line.strip_prefix(&name)?.parse().ok())
}
