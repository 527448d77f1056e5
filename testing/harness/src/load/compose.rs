//! Builds and signs the transaction for a scheduled [`PlannedTransaction`]. This can run on any thread, in any
//! order.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use rand::{Rng, RngCore, SeedableRng};
use rand_distr::StandardNormal;
use tidewater_evm::AccountKey;
use tidewater_ledger_state::{
    AccountAddress, AccountId, Action, AssetId, FastSigningKey, MAX_SEND_REQUESTS, MAX_TRANSACTION,
    MAX_TRANSACTION_FUEL, MessageError, Payload, SendRequest, Transaction, netting,
};
use tidewater_net::Network;
use tidewater_protocol::{Decode, Encode, LedgerId, NetworkId, Sequence};

use super::{Options, PlannedTransaction, traffic_matrix::TrafficMatrix};
use crate::{
    chain::account_address,
    record::{Fingerprint, Intent, MessageRecord},
    scenario::{self, Kinds, Scenario, Traffic},
    seed::Stream,
};

/// Deriving a key costs as much as signing, so the busiest accounts' keys are kept.
const KEPT_KEYS: usize = 1 << 16;
/// The most that one transfer moves.
pub(super) const LARGEST_AMOUNT: u64 = 1000;
/// An account that no ledger has.
const NOBODY: AccountId = AccountId(1 << 48);
/// No less than an order takes besides its payload.
pub(super) const ORDER_OVERHEAD: usize = 48;
/// The standard normal distribution's 99th percentile.
const Z_99: f64 = 2.326_347_874;

/// Gives the seed of any funded account's key.
pub type Keyring = Arc<dyn Fn(LedgerId, u64) -> [u8; 32] + Send + Sync>;

/// A transaction that is ready to be sent.
pub struct Composed {
    /// What it was made from.
    pub draft: PlannedTransaction,
    /// What is sent.
    pub content: Content,
    /// The fingerprint of its bytes. For a database or a chain, a random number that begins its keys.
    pub id: Fingerprint,
    /// What to expect of its messages, if it is valid.
    pub messages: Vec<MessageRecord>,
}

/// What a transaction is on its source.
pub enum Content {
    /// A reference ledger's signed transaction.
    Signed(Transaction),
    /// Bytes that are not a transaction.
    Raw(Bytes),
    /// The sends of one SQL transaction.
    Sql(Vec<SendRequest>),
    /// The sends of an account on an EVM chain, each of which is a transaction there.
    Evm(Vec<SendRequest>),
}

impl Content {
    /// The signed transaction, if it is one.
    pub fn transaction(&self) -> Option<&Transaction> {
        if let Self::Signed(transaction) = self { Some(transaction) } else { None }
    }
}

/// Turns drafts into transactions.
pub struct Composer {
    network: NetworkId,
    assets: u16,
    /// The number of ledgers in genesis.
    founders: usize,
    kinds: Kinds,
    /// By ledger: the example contract, which follows the funded accounts.
    contracts: Vec<AccountId>,
    phases: Vec<(Traffic, TrafficMatrix)>,
    keyring: Keyring,
    kept: Vec<Vec<OnceLock<Box<FastSigningKey>>>>,
    /// By ledger and account, the addresses on a chain. Other ledgers have none.
    addresses: Vec<Vec<OnceLock<AccountAddress>>>,
}

/// The messages in one transaction: as many as asked for, unless so many would seldom fit.
pub(super) fn batch(traffic: &Traffic) -> u32 {
    let size = mean_size(traffic.payload) as usize + ORDER_OVERHEAD;
    let by_fuel = (MAX_TRANSACTION_FUEL * 3 / 4) as f64 / mean_fuel(traffic);
    let by_size = (MAX_TRANSACTION * 3 / 4 / size).min(MAX_SEND_REQUESTS);
    traffic.batch.min(by_size as u32).min(by_fuel as u32)
}

/// The one asset that an account of a joined ledger is funded with, and sends.
pub(super) fn funded_asset(account: u64, assets: usize) -> AssetId {
    AssetId((account % assets as u64) as u32)
}

pub(super) fn mean_size(sizes: scenario::Payload) -> f64 {
    (f64::from(sizes.median) * (sigma(sizes).powi(2) / 2.0).exp()).min(sizes.max.into())
}

pub(super) fn mean_fuel(traffic: &Traffic) -> f64 {
    traffic.mix.call * f64::from(netting::FUEL)
}

fn sigma(sizes: scenario::Payload) -> f64 {
    (f64::from(sizes.p99.max(1)) / f64::from(sizes.median.max(1))).ln() / Z_99
}

impl Composer {
    /// A composer for the drafts of the same `scenario` and `options`.
    pub fn new(
        network: &Network,
        keyring: Keyring,
        scenario: &Scenario,
        options: &Options,
    ) -> Self {
        let description = network.file();
        let traffic = scenario.phases.iter().map(|phase| phase.traffic.clone());
        let addresses = network.ledgers().zip(&description.ledgers).map(|(id, entry)| {
            let is_chain = scenario.network.kinds.is_chain(id);
            vec![OnceLock::new(); if is_chain { entry.accounts as usize } else { 0 }]
        });
        Self {
            addresses: addresses.collect(),
            network: network.id(),
            assets: description.assets.len() as u16,
            founders: network.genesis().founding_ledgers(),
            kinds: scenario.network.kinds,
            contracts: description.ledgers.iter().map(|it| AccountId(it.accounts)).collect(),
            phases: traffic.zip(TrafficMatrix::by_phase(scenario, options)).collect(),
            keyring,
            kept: network.ledgers().map(|_| vec![OnceLock::new(); KEPT_KEYS]).collect(),
        }
    }

    /// The transaction for `draft`.
    pub fn compose(&self, draft: PlannedTransaction) -> Composed {
        let mut draws = Stream::seed_from_u64(draft.seed);
        let valid = draft.intent == Intent::Valid;
        let count = if valid { batch(&self.phases[draft.phase].0) as usize } else { 1 };
        let mut room = MAX_TRANSACTION - 256 - count * ORDER_OVERHEAD;
        let (mut orders, mut messages, mut body) = (Vec::new(), Vec::new(), Vec::new());
        let mut drawn =
            Vec::from_iter((0..count).map(|_| self.order(&draft, &mut room, &mut draws)));
        let is_sql = self.kinds.is_database(LedgerId(draft.source));
        if is_sql {
            // Transactions that lock a sender's balances in one order cannot deadlock.
            drawn.sort_by_key(|(order, _)| match order.payload {
                Payload::Transfer { asset, .. } => Some(asset),
                _ => None,
            });
        }
        for (order, intended) in drawn {
            body.clear();
            order
                .body(&self.address(LedgerId(draft.source), AccountId(draft.account)))
                .encode(&mut body);
            messages.extend(valid.then(|| MessageRecord {
                body: Fingerprint::of(&body),
                sequence: Sequence(0),
                receipt_height: 0,
                waited_us: 0,
                destination: order.destination,
                intended,
                told: None,
            }));
            orders.push(order);
        }
        if is_sql {
            let id = Fingerprint(rand::random());
            return Composed { draft, content: Content::Sql(orders), id, messages };
        }
        if self.kinds.is_chain(LedgerId(draft.source)) {
            let id = Fingerprint(rand::random());
            return Composed { draft, content: Content::Evm(orders), id, messages };
        }
        let (id, content) = match spoil(self.sign(&draft, orders), draft.intent) {
            Ok(transaction) => (transaction.id().into(), Content::Signed(transaction)),
            Err(bytes) => (Fingerprint::of(&bytes), Content::Raw(bytes)),
        };
        Composed { draft, content, id, messages }
    }

    fn order(
        &self,
        draft: &PlannedTransaction,
        room: &mut usize,
        draws: &mut Stream,
    ) -> (SendRequest, Option<MessageError>) {
        let (traffic, matrix) = &self.phases[draft.phase];
        let destination = LedgerId(matrix.destination(draft.source, draws));
        let mut data = data(traffic.payload, room, draws);
        if self.kinds.is_database(LedgerId(draft.source)) {
            data = data.iter().map(|byte| b' ' + byte % 60).collect();
        }
        let refused = draws.random_bool(traffic.refused);
        // Where there are no contracts, transfers and notices share the calls' part.
        let has_calls = self.kinds.carries_calls((draft.source, destination.0));
        let kind = draws.random::<f64>() * if has_calls { 1.0 } else { 1.0 - traffic.mix.call };
        let asset = match usize::from(draft.source) < self.founders {
            true => AssetId(draws.random_range(0..self.assets).into()),
            false => funded_asset(draft.account, self.assets.into()),
        };
        let amount = draws.random_range(1..=LARGEST_AMOUNT);
        let person = if refused {
            (NOBODY, Some(MessageError::UnknownRecipient))
        } else {
            (AccountId(matrix.recipient(draws)), None)
        };
        let ((to, intended), payload) = if draft.intent == Intent::Overdraft {
            (person, Payload::Transfer { asset, amount: (u64::MAX / 2).into(), reference: data })
        } else if kind < traffic.mix.transfer {
            (person, Payload::Transfer { asset, amount: amount.into(), reference: data })
        } else if kind < traffic.mix.transfer + traffic.mix.notice || !has_calls {
            (person, Payload::Notice { text: data })
        } else {
            let failure =
                if draws.random() { MessageError::Trapped } else { MessageError::OutOfFuel };
            let intended = refused.then_some(failure);
            ((self.contracts[destination.index()], intended), call(amount, &data, intended))
        };
        (
            SendRequest {
                destination,
                to: self.address(destination, to),
                expires_ms: None,
                payload,
            },
            intended,
        )
    }

    fn address(&self, ledger: LedgerId, account: AccountId) -> AccountAddress {
        let derive =
            || account_address(AccountKey::from_seed((self.keyring)(ledger, account.0)).address());
        let on_chain = self.addresses[ledger.index()].get(account.index());
        on_chain.map_or_else(|| account.address(), |it| *it.get_or_init(derive))
    }

    fn sign(&self, draft: &PlannedTransaction, orders: Vec<SendRequest>) -> Transaction {
        let (ledger, account) = (LedgerId(draft.source), AccountId(draft.account));
        let derive = || FastSigningKey::from_seed((self.keyring)(ledger, draft.account));
        let sign = |key: &FastSigningKey| {
            Transaction::sign(self.network, ledger, account, draft.nonce, Action::Send(orders), key)
                .expect("the orders were given only the room that there is")
        };
        match self.kept[ledger.index()].get(account.index()) {
            Some(kept) => sign(kept.get_or_init(|| Box::new(derive()))),
            None => sign(&derive()),
        }
    }
}

/// Random bytes of a log-normal length, which is taken out of `room`.
fn data(sizes: scenario::Payload, room: &mut usize, draws: &mut Stream) -> Bytes {
    let factor = (sigma(sizes) * draws.sample::<f64, _>(StandardNormal)).exp();
    let length = (f64::from(sizes.median) * factor).round().min(sizes.max.into()) as usize;
    let mut data = vec![0; length.min(*room)];
    *room -= data.len();
    draws.fill_bytes(&mut data);
    data.into()
}

/// A declaration to the example contract, as long as `data` if that is long enough for one.
fn call(amount: u64, data: &[u8], failure: Option<MessageError>) -> Payload {
    let reference = data.get(1 + size_of::<u64>()..).unwrap_or_default();
    let mut input = Vec::from(netting::declare(amount, reference));
    if failure == Some(MessageError::Trapped) {
        input[0] = u8::MAX;
    }
    let fuel = if failure == Some(MessageError::OutOfFuel) { 1 } else { netting::FUEL };
    Payload::Call { fuel, input: input.into() }
}

fn spoil(transaction: Transaction, intent: Intent) -> Result<Transaction, Bytes> {
    let bytes = transaction.bytes();
    match intent {
        Intent::Valid | Intent::Overdraft => Ok(transaction),
        Intent::Malformed => Err(bytes.slice(..bytes.len() - 7)),
        Intent::BadSignature => {
            let mut altered = bytes.to_vec();
            altered[bytes.len() - 20] ^= 1;
            let altered = Bytes::from(altered);
            Transaction::from_bytes(altered.clone()).map_err(|_| altered)
        }
    }
}
