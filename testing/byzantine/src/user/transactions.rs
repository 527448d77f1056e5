//! The behaviours that submit transactions: `junk`, `rejects`, `bulk`, `compute`, `amplify`, `deploy`,
//! `state`, `forward` and `bounce`.
//!
//! They use the nonce of a declined transaction again, so that a refusal does not weaken the attack.

use std::{
    collections::HashMap,
    ops::Range,
    sync::{Arc, LazyLock},
    time::Duration,
};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{StreamExt, future::join_all};
use parking_lot::Mutex;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use serde::{Deserialize, Serialize};
use tidewater_deploy::Faucet;
use tidewater_ledger_client::Client;
use tidewater_ledger_rpc::LedgerStub;
use tidewater_ledger_rpc::pb;
use tidewater_ledger_state::{
    AccountId, Action, AssetId, MAX_FUEL, MAX_SEND_REQUESTS, MAX_TRANSACTION, MAX_TRANSACTION_FUEL,
    Payload, SendRequest, Transaction, TransactionResult,
};
use tidewater_net::{Dialer, Network};
use tidewater_protocol::{LedgerId, NetworkId, SigningKey};
use tokio::{sync::mpsc, task::JoinSet, time::timeout};
use tokio_stream::wrappers::ReceiverStream;

use super::{CONNECTIONS, HostileUser};
use crate::Behaviour;

/// How many of the modules that are costly to run or start are deployed on each destination.
const COSTLY_CONTRACTS: usize = 12;
const DEPLOY_TIMEOUT: Duration = Duration::from_secs(10);
const LARGEST_JUNK_BATCH: usize = 1024;
/// The length of a reference or notice that every destination accepts, and the most that an order takes beside it.
const DATA: usize = 60_000;
const ORDER_OVERHEAD: usize = 32;
/// The messages of a `bounce` and the fuel of a `forward`, half of the time. The others are smaller.
const BOUNCED: usize = 2700;
const FORWARDED_FUEL: usize = 250_000;
/// With this many unsent requests, a connection is replaced.
const UNSENT: usize = 8;

/// They take a second to generate.
pub(super) static MODULES: LazyLock<Vec<costly_modules::CostlyModule>> =
    LazyLock::new(costly_modules::costly_to_deploy);

/// The hostile users' accounts on every ledger, and the contracts that they have deployed.
pub struct Accounts {
    network: NetworkId,
    /// By ledger.
    senders: Vec<Vec<Sender>>,
    contracts: Mutex<HashMap<(LedgerId, Behaviour), Vec<AccountId>>>,
}

/// What [`Accounts::deploy`] has done, for another process that takes the same accounts over.
#[derive(Clone, Serialize, Deserialize)]
pub struct Deployment {
    /// Each account that has sent, as its ledger's place and its own, with its next nonce.
    nonces: Vec<(usize, usize, u64)>,
    contracts: Vec<((LedgerId, Behaviour), Vec<u64>)>,
}

struct Sender {
    account: AccountId,
    key: SigningKey,
    nonces: Arc<Mutex<Nonces>>,
}

#[derive(Default)]
struct Nonces {
    next: u64,
    declined: Vec<u64>,
}

/// The nonce of each transaction that may yet be declined, by its id.
type InFlight = Arc<Mutex<HashMap<Bytes, (Arc<Mutex<Nonces>>, u64)>>>;

impl Accounts {
    /// The accounts with these `numbers`, which must be funded and used by nobody else.
    pub fn new(network: &Network, faucet: &Faucet, numbers: Range<u64>) -> Self {
        let sender = |ledger, number| Sender {
            account: AccountId(number),
            key: faucet.key(ledger, number),
            nonces: Arc::default(),
        };
        let senders =
            network.ledgers().map(|ledger| numbers.clone().map(|it| sender(ledger, it)).collect());
        Self { network: network.id(), senders: senders.collect(), contracts: Mutex::default() }
    }

    /// Deploys on each of `destinations` the contracts that `behaviours` call, as far as it may.
    pub async fn deploy(
        &self,
        network: &Network,
        destinations: &[LedgerId],
        behaviours: &[Behaviour],
    ) {
        let mut costly =
            [costly_modules::costly_to_run(), costly_modules::costly_to_start()].concat();
        costly.shuffle(&mut rand::rng());
        let mut modules = vec![
            (Behaviour::Amplify, costly_modules::largest_reply()),
            (Behaviour::State, costly_modules::storage_filler()),
            (Behaviour::Forward, costly_modules::forwarder()),
        ];
        modules.extend(
            costly.into_iter().take(COSTLY_CONTRACTS).map(|module| (Behaviour::Compute, module)),
        );
        modules.retain(|(behaviour, _)| behaviours.contains(behaviour));
        let mut wanted = Vec::from_iter(
            destinations.iter().flat_map(|&ledger| modules.iter().map(move |it| (ledger, it))),
        );
        // Forwarded calls end in a loop, which burns all their fuel.
        let sink = (Behaviour::Compute, costly_modules::plain_loop());
        if behaviours.contains(&Behaviour::Forward) {
            wanted.extend(network.ledgers().map(|ledger| (ledger, &sink)));
        }
        let client = &Client::new(network, &Dialer::anonymous());
        let deployments = wanted.into_iter().enumerate().map(
            |(number, (ledger, (behaviour, module)))| async move {
                let action = Action::Deploy { code: module.code.clone() };
                let (transaction, _) = self.sign(ledger, number, action, 0).ok()?;
                let accepted =
                    timeout(DEPLOY_TIMEOUT, client.send(transaction)).await.ok()?.ok()?;
                let TransactionResult::Deployed(contract) = accepted.verdict else { return None };
                self.contracts.lock().entry((ledger, *behaviour)).or_default().push(contract);
                Some(())
            },
        );
        join_all(deployments).await;
    }

    /// The nonces that have been used so far, and the contracts.
    pub fn deployment(&self) -> Deployment {
        let nonces = self.senders.iter().enumerate().flat_map(|(ledger, senders)| {
            senders
                .iter()
                .enumerate()
                .map(move |(place, it)| (ledger, place, it.nonces.lock().next))
        });
        let contracts = self.contracts.lock();
        let numbers = |accounts: &[AccountId]| accounts.iter().map(|it| it.0).collect();
        Deployment {
            nonces: nonces.filter(|&(_, _, next)| next > 0).collect(),
            contracts: contracts.iter().map(|(&key, accounts)| (key, numbers(accounts))).collect(),
        }
    }

    /// Goes on from another process's `deployment` with the same accounts.
    pub fn after(self, deployment: Deployment) -> Self {
        for (ledger, place, next) in deployment.nonces {
            self.senders[ledger][place].nonces.lock().next = next;
        }
        for (key, numbers) in deployment.contracts {
            self.contracts.lock().insert(key, numbers.into_iter().map(AccountId).collect());
        }
        self
    }

    /// Signs `action` from the account whose turn `number` is, after leaving out `skipped` nonces.
    fn sign(
        &self,
        ledger: LedgerId,
        number: usize,
        action: Action,
        skipped: u64,
    ) -> Result<(Transaction, &Sender)> {
        let senders = &self.senders[ledger.index()];
        let sender = &senders[number % senders.len()];
        let nonce = {
            let Nonces { next, declined } = &mut *sender.nonces.lock();
            declined.pop().unwrap_or_else(|| std::mem::replace(next, *next + skipped + 1) + skipped)
        };
        Ok((
            Transaction::sign(self.network, ledger, sender.account, nonce, action, &sender.key)?,
            sender,
        ))
    }
}

pub async fn attack(user: &HostileUser, accounts: &Accounts) -> Result<()> {
    let (in_flight, mut readers) = (InFlight::default(), JoinSet::new());
    let mut open = || {
        let (requests, queued) = mpsc::channel(UNSENT);
        let (client, in_flight, counters) =
            (user.connect(), in_flight.clone(), user.counters.clone());
        while readers.try_join_next().is_some() {}
        let reader = readers.spawn(async move {
            // A request counts when its connection takes it, since many are dropped with the connection.
            let its_counters = counters.clone();
            let requests = ReceiverStream::new(queued).inspect(move |it: &pb::Transactions| {
                its_counters.sent(it.transactions.len() as u64);
                its_counters.sent_bytes(it.transactions.iter().map(|it| it.len() as u64).sum());
            });
            let mut answers =
                client.ledger().submit_transactions(requests).await.ok()?.into_inner();
            while let Some(pb::Declines { declines, .. }) = answers.message().await.ok()? {
                counters.refused(declines.len() as u64);
                let declined = Vec::from_iter(
                    declines.iter().filter_map(|it| in_flight.lock().remove(&it.id)),
                );
                declined.into_iter().for_each(|(nonces, nonce)| nonces.lock().declined.push(nonce));
            }
            Some(())
        });
        (requests, reader)
    };
    let mut connections = Vec::from_iter((0..CONNECTIONS).map(|_| open()));
    let composer = Composer::new(user, accounts)?;
    user.repeat(|number| {
        let Ok(transactions) = composer.request(number, &in_flight) else { return };
        let connection = &mut connections[number % CONNECTIONS];
        if connection.0.capacity() == 0 || connection.0.is_closed() {
            std::mem::replace(connection, open()).1.abort();
        }
        _ = connection.0.try_send(pb::Transactions { transactions });
    })
    .await;
    Ok(())
}

struct Composer<'a> {
    user: &'a HostileUser,
    accounts: &'a Accounts,
    badly_signed: Vec<Bytes>,
}

impl<'a> Composer<'a> {
    fn new(user: &'a HostileUser, accounts: &'a Accounts) -> Result<Self> {
        let mut composer = Self { user, accounts, badly_signed: Vec::new() };
        // Each passes every check that comes before the signature's, which is well formed too.
        let sender = accounts.senders[user.ledger.index()].first().context("no account")?;
        for nonce in
            (1 << 40..).take(if user.behaviour == Behaviour::Junk { LARGEST_JUNK_BATCH } else { 0 })
        {
            let action = Action::Send(vec![composer.order(0, transfer(1, 0))]);
            let mut bytes = Transaction::sign(
                accounts.network,
                user.ledger,
                sender.account,
                nonce,
                action,
                &sender.key,
            )?
            .bytes()
            .to_vec();
            let scalar = bytes.len() - 32;
            bytes[scalar] ^= 1;
            composer.badly_signed.push(bytes.into());
        }
        Ok(composer)
    }

    fn request(&self, number: usize, in_flight: &InFlight) -> Result<Vec<Bytes>> {
        let filled = |payload, size: usize| {
            let count = MAX_SEND_REQUESTS.min((MAX_TRANSACTION - 256) / (size + ORDER_OVERHEAD));
            Action::Send(vec![self.order(number, payload); count])
        };
        let mut skipped = 0;
        let action = match self.user.behaviour {
            Behaviour::Junk => {
                let size = rand::random_range(1..=LARGEST_JUNK_BATCH >> rand::random_range(0..=10));
                return Ok(self.badly_signed[..size].to_vec());
            }
            Behaviour::Rejects => {
                filled(transfer(u128::from(u64::MAX) / MAX_SEND_REQUESTS as u128, DATA), DATA)
            }
            Behaviour::Bulk if rand::random() => filled(transfer(1, 0), 0),
            Behaviour::Bulk => filled(Payload::Notice { text: vec![0; DATA].into() }, DATA),
            Behaviour::Deploy => {
                Action::Deploy { code: MODULES[number % MODULES.len()].code.clone() }
            }
            Behaviour::State if rand::random() => {
                skipped = 1;
                Action::Open { key: SigningKey::from_seed(rand::random()).verifying_key() }
            }
            Behaviour::Forward => self.forwarded_call(number),
            Behaviour::Bounce => {
                let expired =
                    SendRequest { expires_ms: Some(0), ..self.order(number, transfer(0, 0)) };
                Action::Send(vec![expired; up_to(BOUNCED, 10)])
            }
            _ => self.calls(number),
        };
        let (transaction, sender) =
            self.accounts.sign(self.user.ledger, number, action, skipped)?;
        in_flight.lock().insert(
            transaction.id().0.to_vec().into(),
            (sender.nonces.clone(), transaction.nonce()),
        );
        Ok(vec![transaction.bytes().clone()])
    }

    /// Calls with the most fuel to the behaviour's own contracts, or else to the example contract.
    fn calls(&self, number: usize) -> Action {
        let mut call = self.order(number, Payload::Call { fuel: MAX_FUEL, input: Bytes::new() });
        call.to = self.contract(call.destination, self.user.behaviour).into();
        let most = (MAX_TRANSACTION_FUEL / u64::from(MAX_FUEL)) as usize;
        Action::Send(vec![call; if rand::random() { most } else { rand::random_range(1..=most) }])
    }

    /// A call that its contract passes on to a third ledger, or back to this one if there is none.
    fn forwarded_call(&self, number: usize) -> Action {
        let mut call = self.order(number, transfer(0, 0));
        let ends = [self.user.ledger, call.destination];
        let others = self.user.network.ledgers().filter(|it| !ends.contains(it));
        let next = others.choose(&mut rand::rng()).unwrap_or(self.user.ledger);
        let sink = self.contract(next, Behaviour::Compute);
        let input = [&sink.0.to_le_bytes()[..], &next.0.to_le_bytes()].concat().into();
        call.to = self.contract(call.destination, Behaviour::Forward).into();
        call.payload = Payload::Call { fuel: up_to(FORWARDED_FUEL, 4) as u32, input };
        Action::Send(vec![call])
    }

    /// One of the contracts that were deployed on `ledger` for `behaviour`, or else the example contract.
    fn contract(&self, ledger: LedgerId, behaviour: Behaviour) -> AccountId {
        let contracts = self.accounts.contracts.lock();
        let own = contracts.get(&(ledger, behaviour)).and_then(|it| it.choose(&mut rand::rng()));
        own.copied().unwrap_or(AccountId(self.user.funded_accounts().end))
    }

    /// An order to one of the hostile users' own accounts, on the destination whose turn `number` is.
    fn order(&self, number: usize, payload: Payload) -> SendRequest {
        let destination = self.user.destinations[number % self.user.destinations.len()];
        let to = self.accounts.senders[destination.index()][0].account;
        SendRequest { destination, to: to.into(), expires_ms: None, payload }
    }
}

/// `most` half of the time, and otherwise a number of any magnitude down to `most >> halvings`.
fn up_to(most: usize, halvings: u32) -> usize {
    let largest = most >> rand::random_range(0..halvings);
    if rand::random() { most } else { rand::random_range(largest / 2..=largest) }
}

fn transfer(amount: u128, reference: usize) -> Payload {
    Payload::Transfer { asset: AssetId(0), amount, reference: vec![0; reference].into() }
}
