//! A whole run in memory: the real load, the real ledger state and real proofs, with no socket or
//! clock.

use std::sync::Arc;

use tidewater_harness::{
    audit::{
        Audit, BlockVerifier, Ledger, LedgerContents, MessageSummary, Promise, ReplicaReport,
        RunContext, judge,
    },
    load::{Composer, Options, Recorder, Schedule},
    record::Record,
    scenario::Scenario,
    seed::Seed,
};
use tidewater_ledger_client::Event;
use tidewater_ledger_rpc::pb;
use tidewater_ledger_state::{
    AccountId, Block, Item, LedgerConfig, LedgerEvent, LedgerState, TransactionEvent,
    TransactionResult, UncachedVerifier,
};
use tidewater_net::{LedgerEntry, Network, NetworkFile, NodeName, Parameters};
use tidewater_protocol::{
    BatchWithProof, Decode, Delivery, Digest, Encode, Lane, LedgerId, MemoryTree, MessageBatch,
    SignedHeader, SigningKey, Submission,
    testing::{self, Testnet},
};

const LEDGERS: u16 = 3;
const ACCOUNTS: u64 = 20;
const SCENARIO: &str = "
    network = { ledgers = 3, validators = 7 }
    traffic = { accounts = 60, batch = 3, refused = 0.2, invalid = 0.3, lane_skew = 0 }
    phase = [{ seconds = 1, rate = 300, mix = { transfer = 0.6, notice = 0.1, call = 0.3 } }]";

/// A finished run, which a test can tamper with at every stage of its audit.
#[derive(Clone)]
pub struct InMemoryRun {
    pub network: Network,
    pub record: Record,
    pub run_context: RunContext,
    /// By ledger, what its replicas serve.
    pub chains: Vec<Vec<pb::FinalBlock>>,
    books: Vec<LedgerState>,
    sent: Vec<MessageBatch>,
}

fn key(ledger: LedgerId, account: u64) -> SigningKey {
    SigningKey::from_seed(Digest::of(&(ledger, account).to_bytes()).0)
}

/// The committee of the validators with these numbers, with the rules and register of a run.
pub fn committee(numbers: impl IntoIterator<Item = u16>) -> tidewater_protocol::Committee {
    Testnet::new(1, LEDGERS).committee(numbers)
}

pub fn network() -> Network {
    let genesis = Testnet::new(7, LEDGERS).genesis;
    let ledgers = genesis.register.ledgers().iter().map(|info| LedgerEntry {
        accounts: ACCOUNTS,
        ..LedgerEntry::new(info, std::iter::repeat("127.0.0.1:1".into()))
    });
    let description = NetworkFile {
        rules: genesis.committee.rules(),
        earlier_changes: Vec::new(),
        archives: Vec::new(),
        addresses: Default::default(),
        open: false,
        access: None,
        clients: Vec::new(),
        relayers: Vec::new(),
        parameters: Parameters::default(),
        ledgers: ledgers.collect(),
        assets: genesis.register.assets().into(),
        validators: tidewater_net::ValidatorEntry::join(&genesis.committee, &genesis.addresses),
    };
    Network::new(description).unwrap()
}

pub fn books(network: &Network, ledger: LedgerId) -> LedgerState {
    let keys = (0..ACCOUNTS).flat_map(|account| key(ledger, account).verifying_key().0);
    let Parameters { opening_balance, .. } = network.file().parameters;
    let charter = LedgerConfig::new((**network.genesis()).clone(), ledger, keys.collect());
    LedgerState::new(LedgerConfig { opening_balance: opening_balance.into(), ..charter })
}

impl InMemoryRun {
    /// Block 1 holds the transactions, block 2 their messages, and block 3 the refunds.
    pub fn played() -> Self {
        Self::played_for(3)
    }

    /// The same, cut short after so many blocks on each ledger.
    pub fn played_for(blocks: usize) -> Self {
        let (network, options) = (network(), Options::new(Seed(1)));
        let scenario: Scenario = SCENARIO.parse().unwrap();
        let record = Record::blank(network.id(), &scenario, 0);
        let mut recorder = Recorder::new(record.clone());
        let composer = Composer::new(
            &network,
            Arc::new(|ledger, account| key(ledger, account).seed()),
            &scenario,
            &options,
        );
        let load =
            Vec::from_iter(Schedule::new(&scenario, &options).map(|it| composer.compose(it)));
        let mut run = Self {
            books: network.ledgers().map(|ledger| books(&network, ledger)).collect(),
            chains: vec![Vec::new(); LEDGERS.into()],
            run_context: RunContext::default(),
            sent: Vec::new(),
            network,
            record,
        };
        let transactions =
            load.iter().filter_map(|composed| composed.content.transaction().cloned());
        let items = transactions.map(|it| (it.ledger(), Item::Transaction(it)));
        let mut entries = run.round(items.collect());
        for composed in &load {
            let (tag, ledger) = (recorder.sending(composed), LedgerId(composed.draft.source));
            let height = run.books[ledger.index()].header().height;
            let verdict = entries.iter().find_map(|(_, entry)| {
                match (entry, composed.content.transaction()) {
                    (
                        LedgerEvent::Transaction(TransactionEvent { id, result: verdict, .. }),
                        Some(sent),
                    ) if *id == sent.id() => Some((verdict.clone(), verdict.messages(sent))),
                    _ => None,
                }
            });
            let event = match verdict {
                Some((TransactionResult::Failed(reason), _)) => {
                    Event::Failed { tag, ledger, height, reason }
                }
                Some((verdict, messages)) => Event::Accepted {
                    tag,
                    ledger,
                    height,
                    messages,
                    era: Default::default(),
                    verdict,
                },
                None => Event::Declined {
                    tag,
                    ledger,
                    reason: pb::Declined::Invalid,
                    detail: String::new(),
                },
            };
            recorder.told(&event, 1);
        }
        let mut result = 0;
        for round in 1..blocks {
            let deliveries = run.sent[result..].iter().map(|sent| run.delivery(sent)).collect();
            result = run.sent.len();
            entries = run.round(deliveries);
            for (destination, entry) in entries.into_iter().filter(|_| round == 1) {
                let LedgerEvent::Applied(applied) = entry else { continue };
                let event = Event::Receipts {
                    lane: Lane { source: applied.source, destination },
                    height: run.books[destination.index()].header().height,
                    refusals: applied.failures.iter().map(|it| (it.sequence, it.reason)).collect(),
                    sequences: applied.sequences,
                };
                recorder.told(&event, 2);
            }
        }
        Self { record: recorder.finish(), ..run }
    }

    fn lane(&self, lane: Lane) -> impl Iterator<Item = &MessageBatch> {
        self.sent.iter().filter(move |run| run.lane() == lane)
    }

    fn delivery(&self, run: &MessageBatch) -> (LedgerId, Item) {
        let tree = MemoryTree::from_iter(self.lane(run.lane()).flat_map(MessageBatch::leaf_hashes));
        let checkpoint = self.books[run.lane().source.index()].header().checkpoint();
        let delivery = Delivery {
            certificate: testing::certify(&checkpoint, &self.network.genesis().committee),
            batch: BatchWithProof::build(&tree, run.clone(), tree.size()).unwrap(),
        };
        (run.lane().destination, Item::Submission(Submission::Delivery(delivery).into()))
    }

    /// Each ledger executes a block of the items that are meant for it.
    fn round(&mut self, items: Vec<(LedgerId, Item)>) -> Vec<(LedgerId, LedgerEvent)> {
        let mut entries = Vec::new();
        for (id, books) in self.network.ledgers().zip(&mut self.books) {
            let block = Block {
                parent: books.header().block,
                height: books.header().height.next(),
                checkpoint_requested: true,
                items: items.iter().filter(|(to, _)| *to == id).map(|it| it.1.clone()).collect(),
                seed: Some(Default::default()),
                ..Block::default()
            };
            let executed = books.execute(&block, &mut UncachedVerifier);
            self.chains[id.index()].push(pb::FinalBlock {
                lane: None,
                finality: testing::finalize(&executed.header).to_bytes(),
                entries: executed.events.salted().map(|it| it.to_bytes()).collect(),
                block: block.to_bytes(),
            });
            self.sent.extend(executed.sent.into_iter().filter(|run| run.lane().destination != id));
            entries.extend(executed.events.into_iter().map(|entry| (id, entry)));
        }
        entries
    }

    /// What a survey would find. Fails on a block that is not final or does not follow.
    pub fn contents(&self) -> anyhow::Result<LedgerContents> {
        let examiner = BlockVerifier::new(self.network.genesis().clone(), Vec::new());
        let mut contents = LedgerContents::default();
        for (id, chain) in self.network.ledgers().zip(&self.chains) {
            let mut ledger = Ledger::new(id, LEDGERS.into());
            for block in chain {
                ledger.append(examiner.examine(id, block)?, &mut contents.flaws)?;
            }
            for destination in self.network.ledgers() {
                let bodies =
                    self.lane(Lane { source: id, destination }).flat_map(MessageBatch::iter);
                ledger.outboxes[destination.index()] =
                    bodies.map(|it| MessageSummary::of(it.1)).collect();
            }
            let accounts = (0..).map_while(|it| self.books[id.index()].account(AccountId(it)));
            let balances = Vec::from_iter(accounts.flat_map(|account| account.balances));
            let digest = |it: &pb::FinalBlock| {
                SignedHeader::from_bytes(it.finality.clone()).unwrap().header.digest()
            };
            let witness = |index| ReplicaReport {
                limits: self.books[id.index()].limit_summaries(),
                name: NodeName::Replica(id, index),
                first: 1,
                headers: chain.iter().map(digest).collect(),
                balances: Some(balances.clone()),
            };
            ledger.witnesses = (0..4).map(witness).collect();
            contents.ledgers.push(ledger);
        }
        Ok(contents)
    }

    pub fn audit(&self, contents: &LedgerContents) -> Audit {
        judge(&self.network, std::slice::from_ref(&self.record), contents, &self.run_context)
    }

    /// The promises that the audit finds broken after `doctor` has tampered with the run.
    pub fn broken(&self, doctor: impl FnOnce(&mut Record, &mut LedgerContents)) -> Vec<Promise> {
        let (mut record, mut contents) = (self.record.clone(), self.contents().unwrap());
        doctor(&mut record, &mut contents);
        let audit = judge(&self.network, &[record], &contents, &self.run_context);
        audit.violations.iter().map(|violation| violation.promise).collect()
    }
}
