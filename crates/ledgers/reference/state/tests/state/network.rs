//! Three ledgers, an obliging committee of four, and a courier between them.

use std::ops::Range;

use bytes::Bytes;
use tidewater_ledger_state::*;
use tidewater_protocol::testing::{self, TestSource, Testnet};
use tidewater_protocol::*;

pub const A: LedgerId = LedgerId(0);
pub const B: LedgerId = LedgerId(1);
pub const C: LedgerId = LedgerId(2);
pub const ALICE: AccountId = AccountId(0);
pub const BOB: AccountId = AccountId(1);
pub const NETTING: AccountId = AccountId(4);
pub const NOBODY: AccountId = AccountId(u64::MAX);
pub const OPENING: u64 = 1000;

pub fn key(account: AccountId) -> SigningKey {
    SigningKey::from_seed([account.0 as u8; 32])
}

/// The keys of so many genesis accounts.
pub fn keys(accounts: u64) -> Bytes {
    let distinct =
        Vec::from_iter((0..accounts.min(256)).map(|n| key(AccountId(n)).verifying_key().0));
    distinct.iter().cycle().take(accounts as usize).flatten().copied().collect()
}

pub fn order(destination: LedgerId, to: AccountId, payload: Payload) -> SendRequest {
    SendRequest { destination, to, expires_ms: None, payload }
}

pub fn transfer(destination: LedgerId, to: AccountId, amount: u64) -> SendRequest {
    order(destination, to, Payload::Transfer { asset: Asset(0), amount, memo: "rent".into() })
}

pub fn call(
    destination: LedgerId,
    to: AccountId,
    fuel: u32,
    input: impl Into<Bytes>,
) -> SendRequest {
    order(destination, to, Payload::Call { fuel, input: input.into() })
}

pub fn verdict(executed: &Executed) -> &Verdict {
    let [LedgerEvent::Transaction(TransactionEvent { verdict, .. })] = &executed.entries[..] else {
        panic!("{executed:?}")
    };
    verdict
}

pub fn applied(executed: &Executed) -> &Applied {
    let ([LedgerEvent::Applied(applied)]
    | [LedgerEvent::Applied(applied), LedgerEvent::Acknowledged { .. }]) = &executed.entries[..]
    else {
        panic!("{executed:?}")
    };
    applied
}

pub fn reasons(executed: &Executed) -> Vec<MessageError> {
    applied(executed).refusals.iter().map(|refused| refused.reason).collect()
}

pub struct Network {
    pub keys: Testnet,
    books: Vec<LedgerState>,
    pub time_ms: u64,
    /// What each ledger has sent.
    outboxes: Vec<TestSource>,
}

impl Network {
    pub fn new() -> Self {
        Self::with(|_| {})
    }

    pub fn with(amend: impl Fn(&mut LedgerConfig)) -> Self {
        Self::under(Testnet::new(4, 3), amend)
    }

    pub fn under(keys: Testnet, amend: impl Fn(&mut LedgerConfig)) -> Self {
        let accounts = self::keys(4);
        let books = [A, B, C].map(|ledger| {
            let usual = LedgerConfig::new(keys.genesis.clone(), ledger, accounts.clone());
            let mut charter = LedgerConfig { opening_balance: OPENING, ..usual };
            amend(&mut charter);
            LedgerState::new(charter)
        });
        let outboxes = [A, B, C].map(|ledger| keys.source(ledger)).into();
        Self { keys, books: books.into(), time_ms: 1000, outboxes }
    }

    pub fn of(&self, ledger: LedgerId) -> &LedgerState {
        &self.books[ledger.index()]
    }

    pub fn verifier(&self) -> UncachedVerifier {
        UncachedVerifier
    }

    /// Executes a block, on the books and on their restored snapshot, which must agree.
    pub fn execute_block(&mut self, ledger: LedgerId, cut: bool, items: Vec<Item>) -> Executed {
        let (mut verifier, books) = (self.verifier(), &mut self.books[ledger.index()]);
        let mut restored =
            LedgerState::restore(books.charter().clone(), books.snapshot()).expect("restores");
        let (parent, height) = (books.header().block, books.header().height.next());
        let block = Block { parent, height, time_ms: self.time_ms, cut, items, ..Block::default() };
        let executed = books.execute(&block, &mut verifier);
        assert_eq!(restored.execute(&block, &mut verifier), executed);
        assert_eq!(restored.snapshot(), books.snapshot());
        for run in &executed.sent {
            let outbox = &mut self.outboxes[ledger.index()];
            run.iter().for_each(|(_, body)| _ = outbox.send(run.lane().destination, body));
        }
        executed
    }

    pub fn execute(&mut self, ledger: LedgerId, item: impl Into<Item>) -> Executed {
        self.execute_block(ledger, true, vec![item.into()])
    }

    pub fn wants(&self, ledger: LedgerId, submission: &Submission) -> Result<bool, VerifyError> {
        self.of(ledger).trust().wants(submission, &mut self.verifier())
    }

    pub fn sign(
        &self,
        ledger: LedgerId,
        account: AccountId,
        nonce: u64,
        action: Action,
    ) -> Transaction {
        let network = self.keys.genesis.network;
        Transaction::sign(network, ledger, account, nonce, action, &key(account))
            .expect("not too large")
    }

    /// Alice acts, under her next nonce.
    pub fn act(&mut self, ledger: LedgerId, action: Action) -> Executed {
        let nonce = self.of(ledger).account(ALICE).expect("a founder").next_nonce;
        self.execute(ledger, self.sign(ledger, ALICE, nonce, action))
    }

    pub fn send(
        &mut self,
        ledger: LedgerId,
        orders: impl IntoIterator<Item = SendRequest>,
    ) -> Executed {
        self.act(ledger, Action::Send(orders.into_iter().collect()))
    }

    /// The certificate of the ledger's newest header.
    pub fn certificate(&self, ledger: LedgerId) -> Certificate {
        let (header, endings) = (self.of(ledger).header(), self.of(ledger).trust().endings());
        let recovered =
            self.of(ledger).trust().recoveries().iter().map(|it| &it.recovery.committee);
        let mut known = endings.iter().map(Ending::next).chain(recovered);
        let committee = known
            .find(|it| it.digest() == header.committee)
            .unwrap_or(&self.keys.genesis.committee);
        testing::certify(&header.checkpoint(), committee)
    }

    pub fn delivery(
        &self,
        source: LedgerId,
        destination: LedgerId,
        range: Range<u64>,
    ) -> Submission {
        let excerpt =
            self.outboxes[source.index()].batch(destination, range, self.sent(source, destination));
        Submission::Delivery(Delivery { certificate: self.certificate(source), batch: excerpt })
    }

    /// Delivers all that is waiting on a lane.
    pub fn carry(&mut self, source: LedgerId, destination: LedgerId) -> Executed {
        let waiting = self.cursor(source, destination)..self.sent(source, destination);
        self.execute(destination, self.delivery(source, destination, waiting))
    }

    /// A bought committee's delivery of `bodies`, as the first that A sent to B.
    pub fn forge(&self, bodies: &[Bytes]) -> Delivery {
        let mut forger = self.keys.source(A);
        bodies.iter().for_each(|body| _ = forger.send(B, body));
        let checkpoint = forger.cut().checkpoint();
        forger.delivery(&checkpoint, B, 0..bodies.len() as u64)
    }

    /// Resumes the lane from A to B at `from`, where B has applied these leaves.
    pub fn resumption(&self, from: u64, applied: &MemoryTree) -> Resumption {
        self.outboxes[A.index()].resumption(B, from, applied)
    }

    pub fn sent(&self, source: LedgerId, destination: LedgerId) -> u64 {
        self.of(source).header().outbound[destination.index()].size
    }

    pub fn cursor(&self, source: LedgerId, destination: LedgerId) -> u64 {
        self.of(destination).header().applied[source.index()]
    }

    pub fn balance(&self, ledger: LedgerId, account: AccountId) -> u64 {
        self.of(ledger).account(account).expect("it exists").balances[0]
    }

    /// What has been burned of asset 0 and not minted, after checking each ledger's sums.
    pub fn in_flight(&self) -> i128 {
        let totals = self.books.iter().map(|books| books.totals()[0]);
        let net = totals.map(|Totals { opening, held, burned, minted }| {
            assert_eq!(held + burned, opening + minted);
            burned as i128 - minted as i128
        });
        net.sum()
    }
}
