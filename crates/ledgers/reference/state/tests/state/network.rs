//! Three reference ledgers, a committee of four that certifies every header, and a relayer.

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
pub const OPENING: u128 = 1000;

pub fn key(account: AccountId) -> SigningKey {
    SigningKey::from_seed([account.0 as u8; 32])
}

/// The keys of this many genesis accounts.
pub fn keys(accounts: u64) -> Bytes {
    let distinct =
        Vec::from_iter((0..accounts.min(256)).map(|n| key(AccountId(n)).verifying_key().0));
    distinct.iter().cycle().take(accounts as usize).flatten().copied().collect()
}

pub fn request(destination: LedgerId, to: AccountId, payload: Payload) -> SendRequest {
    SendRequest { destination, to: to.into(), expires_ms: None, payload }
}

pub fn transfer(destination: LedgerId, to: AccountId, amount: u128) -> SendRequest {
    request(
        destination,
        to,
        Payload::Transfer { asset: AssetId(0), amount, reference: "rent".into() },
    )
}

pub fn call(
    destination: LedgerId,
    to: AccountId,
    fuel: u32,
    input: impl Into<Bytes>,
) -> SendRequest {
    request(destination, to, Payload::Call { fuel, input: input.into() })
}

pub fn result(executed: &ExecutedBlock) -> &TransactionResult {
    let [LedgerEvent::Transaction(TransactionEvent { result, .. })] = &executed.events[..] else {
        panic!("{executed:?}")
    };
    result
}

pub fn applied(executed: &ExecutedBlock) -> &Applied {
    let [LedgerEvent::Applied(applied), rest @ ..] = &executed.events[..] else {
        panic!("{executed:?}")
    };
    assert!(
        rest.iter()
            .all(|it| matches!(it, LedgerEvent::Acknowledged { .. } | LedgerEvent::Settled(_)))
    );
    applied
}

pub fn reasons(executed: &ExecutedBlock) -> Vec<MessageError> {
    applied(executed).failures.iter().map(|failure| failure.reason).collect()
}

pub struct Network {
    pub keys: Testnet,
    pub state: Vec<LedgerState>,
    pub time_ms: u64,
    /// The seed of every block. Without one, they are an earlier release's.
    pub seed: Option<Digest>,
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
        let state = [A, B, C].map(|ledger| {
            let usual = LedgerConfig::new(keys.genesis.clone(), ledger, accounts.clone());
            let mut config = LedgerConfig { opening_balance: OPENING, ..usual };
            // The tests' counts, and the vectors' genesis, are for these limits.
            config.limits.budget = Budget { bytes_per_s: 4 << 20, fuel_per_s: 8_000_000 };
            config.lane_limit = 16_000_000;
            amend(&mut config);
            LedgerState::new(config)
        });
        let outboxes = [A, B, C].map(|ledger| keys.source(ledger)).into();
        Self { keys, state: state.into(), seed: Some(Digest([7; 32])), time_ms: 1000, outboxes }
    }

    pub fn of(&self, ledger: LedgerId) -> &LedgerState {
        &self.state[ledger.index()]
    }

    pub fn verifier(&self) -> UncachedVerifier {
        UncachedVerifier
    }

    /// Executes a block on a ledger and on a copy restored from its snapshot. The two must agree.
    pub fn execute_block(
        &mut self,
        ledger: LedgerId,
        checkpoint: bool,
        items: Vec<Item>,
    ) -> ExecutedBlock {
        let (mut verifier, state) = (self.verifier(), &mut self.state[ledger.index()]);
        let mut restored =
            LedgerState::restore(state.config().clone(), state.snapshot()).expect("restores");
        let (parent, height) = (state.header().block, state.header().height.next());
        let block = Block {
            parent,
            height,
            time_ms: self.time_ms,
            checkpoint_requested: checkpoint,
            seed: self.seed,
            items,
            ..Block::default()
        };
        let executed = state.execute(&block, &mut verifier);
        assert_eq!(restored.execute(&block, &mut verifier), executed);
        assert_eq!(restored.snapshot(), state.snapshot());
        for batch in &executed.sent {
            let outbox = &mut self.outboxes[ledger.index()];
            batch.iter().for_each(|(_, body)| _ = outbox.send(batch.lane().destination, body));
        }
        executed
    }

    pub fn execute(&mut self, ledger: LedgerId, item: impl Into<Item>) -> ExecutedBlock {
        self.execute_block(ledger, true, vec![item.into()])
    }

    pub fn would_apply(
        &self,
        ledger: LedgerId,
        submission: &Submission,
    ) -> Result<bool, VerifyError> {
        self.of(ledger).relay_state().would_apply(submission, &mut self.verifier())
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

    /// Executes an action of Alice's, with her next nonce.
    pub fn act(&mut self, ledger: LedgerId, action: Action) -> ExecutedBlock {
        let nonce = self.of(ledger).account(ALICE).expect("a founder").next_nonce;
        self.execute(ledger, self.sign(ledger, ALICE, nonce, action))
    }

    pub fn send(
        &mut self,
        ledger: LedgerId,
        requests: impl IntoIterator<Item = SendRequest>,
    ) -> ExecutedBlock {
        self.act(ledger, Action::Send(requests.into_iter().collect()))
    }

    /// The certificate of the ledger's newest header.
    pub fn certificate(&self, ledger: LedgerId) -> Certificate {
        let (header, epoch_changes) =
            (self.of(ledger).header(), self.of(ledger).relay_state().epoch_changes());
        let recovered =
            self.of(ledger).relay_state().recoveries().iter().map(|it| &it.recovery.committee);
        let mut known = epoch_changes.iter().map(EpochChange::next).chain(recovered);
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
        let batch =
            self.outboxes[source.index()].batch(destination, range, self.sent(source, destination));
        Submission::Delivery(Delivery { certificate: self.certificate(source), batch })
    }

    /// Delivers all that is waiting on a lane.
    pub fn deliver_all(&mut self, source: LedgerId, destination: LedgerId) -> ExecutedBlock {
        let waiting = self.cursor(source, destination)..self.sent(source, destination);
        self.execute(destination, self.delivery(source, destination, waiting))
    }

    /// A Byzantine committee's delivery of `bodies`, as the first messages from A to B.
    pub fn forge(&self, bodies: &[Bytes]) -> Delivery {
        let mut forger = self.keys.source(A);
        bodies.iter().for_each(|body| _ = forger.send(B, body));
        let checkpoint = forger.cut().checkpoint();
        forger.delivery(&checkpoint, B, 0..bodies.len() as u64)
    }

    pub fn sent(&self, source: LedgerId, destination: LedgerId) -> u64 {
        self.of(source).header().outbound[destination.index()].size
    }

    /// A's receipt for its message `sequence` to B, with the event in `block` that ends at `last`.
    pub fn source_receipt(&self, block: &ExecutedBlock, sequence: u64, last: u64) -> SourceReceipt {
        let mut events = block.events.iter().enumerate();
        let found = events.find_map(|(index, event)| match event {
            LedgerEvent::Settled(it) if it.head.size == last + 1 => Some((index, it.clone())),
            _ => None,
        });
        let (index, settled) = found.expect("such an event");
        let signed_header = tidewater_protocol::testing::finalize(&block.header);
        let Receipt { index, salt, path, .. } =
            Receipt::build(&signed_header, &block.events, index).expect("an event");
        let under = |size| self.outboxes[A.index()].batch(B, sequence..sequence + 1, size);
        SourceReceipt {
            salt,
            chain: Chain::EMPTY,
            certificate: self.certificate(B),
            batch: under(self.cursor(A, B)),
            inclusion: under(last + 1).proof,
            signed_header,
            index,
            settled,
            path,
        }
    }

    pub fn cursor(&self, source: LedgerId, destination: LedgerId) -> u64 {
        self.of(destination).header().applied[source.index()].size
    }

    pub fn balance(&self, ledger: LedgerId, account: AccountId) -> u128 {
        self.of(ledger).account(account).expect("it exists").balances[0]
    }

    /// The amount of asset 0 that has been burned and not minted. This also checks each ledger's
    /// totals.
    pub fn in_flight(&self) -> i128 {
        let totals = self.state.iter().map(|state| state.totals()[0]);
        let net = totals.map(|Totals { opening, held, burned, minted }| {
            assert_eq!(held + burned, opening + minted);
            burned as i128 - minted as i128
        });
        net.sum()
    }
}
