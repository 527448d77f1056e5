//! The same random messages go through the contracts on anvil and through an ordinary host, and a
//! sealer's replay reads the chain. All three must agree.

use std::net::Ipv4Addr;

use rand::prelude::*;
use rand::rngs::StdRng;
use tidewater_agent::host_config;
use tidewater_agent::sealer::{Chain, Review};
use tidewater_deploy::{Kind, Shape, Topology, init};
use tidewater_evm::{
    Account, AccountKey, Anvil, Block, DeployOptions, Node, Tokens, Transaction, calls, deploy,
};
use tidewater_evm_sealer::RpcChain;
use tidewater_host::{Body, Content, Host, MessageError, Payload, SendRequest, Stamp};
use tidewater_net::NodeName;
use tidewater_protocol::testing::{TestSource, Testnet};
use tidewater_protocol::*;

use crate::driver::{Up, Workspace, eventually};
use crate::network::{CHAIN, PEER, certify, small_runtime};
use crate::plain_ledger::{Balances, PlainLedger};

const ROUNDS: usize = 60;
const OPENING: u64 = 20_000;
/// Both are low enough to be reached: the cap by a lane, and the opening balance by a sender.
const CAP: u64 = 6000;
const MAX_AMOUNT: u128 = 4000;

struct Pair {
    node: Node,
    chain: RpcChain,
    accounts: Vec<Account>,
    plain: PlainLedger,
    review: Review,
    source: TestSource,
    /// The tree and the bodies of the lane out of the chain, and how many of them the peer has passed.
    outbound: (MemoryTree, Vec<Vec<u8>>),
    passed: usize,
    random: StdRng,
    _anvil: Up,
    workspace: Workspace,
}

impl Pair {
    async fn new(seed: u64) -> Self {
        let shape = Shape { ledgers: 2, replicas: 1, validators: 4, relayers: 1, accounts: 6 };
        let mut topology =
            Topology::local_with_kinds(shape, &[Kind::Evm], Ipv4Addr::LOCALHOST.into()).unwrap();
        (topology.parameters.opening_balance, topology.parameters.limits.cap) = (OPENING, CAP);
        let workspace = Workspace::new();
        let dir = init(&topology, &workspace.path(".tidewater")).unwrap();
        let address = workspace.host().listen(NodeName::Chain(CHAIN)).unwrap();
        let anvil = Anvil::find().unwrap().create(CHAIN, address, &workspace.path("")).spawn();
        let (_anvil, mut file) = (Up::of(anvil.unwrap()), Anvil::chain_file(CHAIN, address));
        eventually(|| std::net::TcpStream::connect(address).is_ok());
        file.poll_ms = 5.try_into().unwrap();

        let keys = [1, 2, 3].map(|it| AccountKey::from_seed([it; 32]));
        let holders = Vec::from_iter(keys.iter().map(AccountKey::address));
        let (owner, sealers, tokens) = (holders[0], vec![holders[1]], Default::default());
        let options = DeployOptions { owner, sealers, sealer_delay_s: 1, tokens, holders };
        let (node, network) = (Node::new(file.clone()).unwrap(), dir.network());
        file.contracts =
            Some(deploy(&node, AccountKey::random(), network, CHAIN, &options).await.unwrap());

        let node = Node::new(file).unwrap();
        let config = host_config(network, CHAIN, Default::default(), Digest::default());
        let opening = options.holders.iter().flat_map(|holder| {
            network.register().asset_ids().map(|asset| ((holder.to_vec(), asset), OPENING.into()))
        });
        Self {
            chain: RpcChain::new(node.clone(), None).unwrap(),
            accounts: keys.map(|key| Account::start(node.clone(), key)).into(),
            plain: PlainLedger {
                host: Host::new(config.clone()),
                balances: Balances(opening.collect()),
            },
            review: Review::new(config),
            source: Testnet { genesis: (**network.genesis()).clone() }.source(PEER),
            outbound: Default::default(),
            passed: 0,
            random: StdRng::seed_from_u64(seed),
            node,
            _anvil,
            workspace,
        }
    }

    /// Gets a transaction mined, whether or not it succeeds, and returns its block.
    async fn mine(&self, account: usize, transaction: Transaction) -> Block {
        let receipt = self.accounts[account].submit(transaction).await.unwrap().receipt().await;
        self.node.block(receipt.unwrap().block_number).await.unwrap()
    }

    async fn send_from_chain(&mut self) {
        let (random, gateway) = (&mut self.random, self.chain.deployment().gateway.into());
        let (account, data) = (random.random_range(0..3), Bytes::from(random_bytes(random)));
        let (asset, amount) =
            (AssetId(random.random_range(0..2)), random.random_range(1..MAX_AMOUNT));
        let payload = match random.random_range(0..5) {
            0 => Payload::Notice { text: data },
            1 => Payload::Call { fuel: random.random_range(1..100_000), input: data },
            _ => Payload::Transfer { asset, amount, reference: data },
        };
        let (to, expires_ms) =
            (AccountAddress::new(b"12").unwrap(), random.random_bool(0.3).then_some(u64::MAX - 1));
        let request = SendRequest { destination: PEER, to, expires_ms, payload };
        let block = self.mine(account, calls::send(gateway, &request)).await;
        let sent = self.plain.send(&block, self.accounts[account].address().as_slice(), request);
        self.keep(&sent);
    }

    /// Delivers `bodies`, after a few messages that have been applied already.
    async fn deliver(&mut self, bodies: &[Vec<u8>]) {
        let first = self.source.tree(CHAIN).size().saturating_sub(self.random.random_range(0..3));
        bodies.iter().for_each(|body| _ = self.source.send(CHAIN, body));
        let (checkpoint, size) = (self.source.cut().checkpoint(), self.source.tree(CHAIN).size());
        let certificate = certify(&self.workspace, &checkpoint);
        let delivery = Delivery { certificate, batch: self.source.batch(CHAIN, first..size, size) };
        let call = calls::deliver(self.chain.deployment().gateway.into(), &delivery, 20_000_000);
        let block = self.mine(0, call.unwrap()).await;
        let sent = self.plain.deliver(&block, delivery);
        self.keep(&sent);
    }

    fn keep(&mut self, sent: &[MessageBatch]) {
        for batch in sent.iter().filter(|it| it.lane().destination == PEER) {
            batch.leaf_hashes().for_each(|leaf| self.outbound.0.append(leaf));
            self.outbound.1.extend(batch.iter().map(|(_, body)| body.to_vec()));
        }
    }

    /// Any message that a guilty committee could certify, but for a refusal of one that was never sent.
    fn random_body(&mut self) -> Vec<u8> {
        let random = &mut self.random;
        let (data, holder) =
            (&random_bytes(random), self.accounts.choose(random).unwrap().address());
        let to = *[holder.as_slice(); 12]
            .iter()
            .chain(&[&b"5"[..], &[0; 20], &[9; 21]])
            .choose(random)
            .unwrap();
        let asset = AssetId(*[0, 0, 0, 1, 1, 1, 500].choose(random).unwrap());
        let usual = random.random_range(1..MAX_AMOUNT);
        let amount = if random.random_bool(0.9) {
            usual
        } else {
            *[0, 1 << 96, u128::MAX].choose(random).unwrap()
        };
        let content = match random.random_range(0..10) {
            0 => Content::Notice { text: data },
            1 => Content::Call { fuel: 1000, hops: 2, input: data },
            2 => Content::Reply { of: Sequence(0), fuel: 0, hops: 0, data },
            3 if self.passed < self.outbound.1.len() => return self.next_refusal(),
            _ => Content::Transfer { asset, amount, reference: data },
        };
        let expires_ms = *[None, None, None, None, Some(u64::MAX), Some(1)].choose(random).unwrap();
        let mut bytes = stamped(&Body { from: b"3", to, expires_ms, content });
        let position = random.random_range(0..bytes.len());
        match random.random_range(0..12) {
            0 => bytes.truncate(position.max(1)),
            1 => bytes[position] = random.random(),
            _ => {}
        }
        bytes
    }

    fn next_refusal(&mut self) -> Vec<u8> {
        let (tree, bodies) = &self.outbound;
        let of = self.random.random_range(self.passed..bodies.len());
        self.passed = of + 1;
        let (refused, root) = (Body::parse(&bodies[of]), tree.head_at(of as u64 + 1).unwrap().root);
        let refusal = Body::refusing(refused, Sequence(of as u64), root, MessageError::Expired);
        refusal.map_or(vec![0], |it| stamped(&it))
    }

    async fn compare(&mut self, context: &str) {
        self.review.due_actions(&self.chain).await.unwrap();
        let lane = self
            .chain
            .lanes(self.chain.final_block().await.unwrap(), &[PEER])
            .await
            .unwrap()
            .remove(0);
        let (plain, replayed) = (&self.plain.host, self.review.host());
        let heads = (plain.header().lane_head(PEER), plain.header().applied[PEER.index()]);
        assert_eq!((lane.outbound, lane.applied), heads, "{context}");
        let (tokens, assets) = (Tokens::read(&self.node, 2).await.unwrap(), [0, 1].map(AssetId));
        for holder in self.accounts.iter().map(Account::address) {
            let expected = assets.map(|asset| self.plain.balances.0[&(holder.to_vec(), asset)]);
            assert_eq!(tokens.balances(holder, None).await.unwrap(), expected, "{context}");
        }
        let positions = |host: &Host| {
            assets.map(|it| (host.locked(it), host.limits().clone().asset_mut(PEER, it).to_bytes()))
        };
        assert_eq!(positions(replayed), positions(plain), "{context}");
    }
}

fn random_bytes(random: &mut StdRng) -> Vec<u8> {
    (0..random.random_range(0..80)).map(|_| random.random()).collect()
}

fn stamped(body: &Body) -> Vec<u8> {
    let mut bytes = Vec::new();
    body.encode_stamped(Stamp { era: Era(0), salt: [5; 16] }, &mut bytes);
    bytes
}

#[test]
fn the_contracts_an_ordinary_host_and_a_replay_agree_on_roots_balances_and_positions() {
    let seed = std::env::var("SEED").map_or(0, |it| it.parse().unwrap());
    small_runtime().block_on(async {
        let mut pair = Pair::new(seed).await;
        let cap = |asset| Announcement::Cap { asset: AssetId(asset), cap: u64::MAX.into() };
        pair.deliver(&[0, 1].map(|asset| stamped(&Body::announcing(cap(asset))))).await;
        for round in 0..ROUNDS {
            for _ in 0..pair.random.random_range(0..5) {
                pair.send_from_chain().await;
            }
            let bodies =
                Vec::from_iter((0..pair.random.random_range(1..16)).map(|_| pair.random_body()));
            pair.deliver(&bodies).await;
            let parsed = Vec::from_iter(bodies.iter().map(|it| Body::parse(it)));
            pair.compare(&format!("seed {seed}, round {round}: {parsed:?}")).await;
        }
    });
}
