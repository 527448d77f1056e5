//! Three in-memory ledgers, a committee of four that certifies every header, and a relayer.

use std::ops::Range;

use tidewater_host::{budget::Cost, limits::LimitsConfig, *};
use tidewater_protocol::testing::{self, TestSource, Testnet};
use tidewater_protocol::*;

pub use crate::ledger::{Input, MemoryLedger, SendFailure, Sent};

pub type Output = BlockOutput<Sent>;

pub const A: LedgerId = LedgerId(0);
pub const B: LedgerId = LedgerId(1);
pub const C: LedgerId = LedgerId(2);
pub const ALICE: AccountId = AccountId(0);
pub const BOB: AccountId = AccountId(1);
pub const NOBODY: AccountId = AccountId(u64::MAX);
pub const OPENING: u128 = 1000;

/// The bytes that `body` has as message `sequence` from A to B, for a forger that knows A's seed.
pub fn as_sent(sequence: u64, body: Body) -> Bytes {
    let id = MessageId { lane: Lane { source: A, destination: B }, sequence: Sequence(sequence) };
    let mut bytes = Vec::new();
    body.encode_stamped(Stamp::new(Era(0), &Digest::default(), id), &mut bytes);
    bytes.into()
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

pub fn applied(executed: &Output) -> &Applied {
    let [Event::Applied(applied), rest @ ..] = &executed.events[..] else { panic!("{executed:?}") };
    assert!(rest.iter().all(|it| matches!(it, Event::Acknowledged { .. } | Event::Settled(_))));
    applied
}

pub fn reasons(executed: &Output) -> Vec<MessageError> {
    applied(executed).failures.iter().map(|failure| failure.reason).collect()
}

/// The committee of the validators with these numbers, with the rules and register of [`Network::new`].
pub fn committee(numbers: impl IntoIterator<Item = u16>) -> Committee {
    Testnet::new(4, 3).committee(numbers)
}

/// An empty outbox, with a lane to a ledger that may join.
fn outbox(ledger: LedgerId) -> TestSource {
    Testnet::new(4, 4).source(ledger)
}

pub struct Network {
    pub keys: Testnet,
    pub ledgers: Vec<MemoryLedger>,
    pub time_ms: u64,
    /// Every `Settled` event of ledger A.
    pub settled: Vec<Settled>,
    /// What each ledger has sent.
    outboxes: Vec<TestSource>,
}

impl Network {
    pub fn new() -> Self {
        Self::with(|_| {})
    }

    pub fn under(rules: Rules) -> Self {
        Self::of_keys(Testnet::under(rules, 4, 3), |_| {})
    }

    pub fn with(amend: impl Fn(&mut HostConfig)) -> Self {
        Self::of_keys(Testnet::new(4, 3), amend)
    }

    pub fn of_keys(keys: Testnet, amend: impl Fn(&mut HostConfig)) -> Self {
        let ledgers = [A, B, C].map(|ledger| {
            let mut config = HostConfig {
                genesis: keys.genesis.clone(),
                ledger,
                admission: Default::default(),
                genesis_state: Default::default(),
                // So much that only the caps limit a credit, unless a test says otherwise.
                opening_locked: u128::MAX,
                lane_limit: 16_000_000,
                limits: LimitsConfig::default(),
                max_local_cost: Cost::LARGEST,
            };
            amend(&mut config);
            MemoryLedger::new(config, 4, OPENING)
        });
        let outboxes = [A, B, C].map(outbox).into();
        Self { keys, ledgers: ledgers.into(), time_ms: 1000, settled: Vec::new(), outboxes }
    }

    /// Starts the next ledger, which `admission` has admitted.
    pub fn add_ledger(&mut self, admission: Admission) {
        let ledger = LedgerId(self.ledgers.len() as u16);
        let admission = self.keys.admission(admission.0);
        let config = HostConfig { ledger, admission, ..self.of(A).config().clone() };
        self.outboxes.push(outbox(ledger));
        self.ledgers.push(MemoryLedger::new(config, 4, OPENING));
    }

    pub fn of(&self, ledger: LedgerId) -> &Host {
        &self.ledgers[ledger.index()].host
    }

    /// Executes a block on a ledger and on a copy restored from its snapshot. The two must agree.
    pub fn execute_block(
        &mut self,
        ledger: LedgerId,
        checkpoint: bool,
        inputs: Vec<Input>,
    ) -> Output {
        let state = &mut self.ledgers[ledger.index()];
        let snapshot = HostSnapshot::from_bytes(state.host.snapshot().to_bytes()).expect("decodes");
        let host = Host::restore(state.host.config().clone(), snapshot).expect("restores");
        let mut restored = MemoryLedger { host, accounts: state.accounts.clone() };
        let output = state.execute(self.time_ms, checkpoint, &inputs);
        assert_eq!(restored.execute(self.time_ms, checkpoint, &inputs), output);
        assert_eq!(restored.host.snapshot().to_bytes(), state.host.snapshot().to_bytes());
        for event in output.events.iter().filter(|_| ledger == A) {
            if let Event::Settled(settled) = event {
                self.settled.push(settled.clone());
            }
        }
        for batch in &output.sent {
            let outbox = &mut self.outboxes[ledger.index()];
            batch.iter().for_each(|(_, body)| _ = outbox.send(batch.lane().destination, body));
        }
        output
    }

    /// Sends messages from Alice.
    pub fn send(
        &mut self,
        ledger: LedgerId,
        requests: impl IntoIterator<Item = SendRequest>,
    ) -> Output {
        self.execute(ledger, Input::Send(ALICE, requests.into_iter().collect()))
    }

    /// The amount of asset 0 that has been debited and not credited.
    pub fn in_flight(&self) -> i128 {
        let accounts = self.ledgers.iter().flat_map(|ledger| &ledger.accounts.balances);
        accounts.map(|balances| OPENING as i128 - balances[0] as i128).sum()
    }

    pub fn execute(&mut self, ledger: LedgerId, item: impl Into<Input>) -> Output {
        self.execute_block(ledger, true, vec![item.into()])
    }

    pub fn would_apply(
        &self,
        ledger: LedgerId,
        submission: &Submission,
    ) -> Result<bool, VerifyError> {
        self.of(ledger).relay_state().would_apply(submission, &mut UncachedVerifier)
    }

    /// The certificate of the ledger's newest header.
    pub fn certificate(&self, ledger: LedgerId) -> Certificate {
        testing::certify(&self.of(ledger).header().checkpoint(), self.certifying(ledger))
    }

    /// The handover to `next` that the ledger's newest header makes.
    pub fn handover_to(&self, ledger: LedgerId, next: &Committee) -> Handover {
        Handover::certified(self.certificate(ledger), self.certifying(ledger), next)
    }

    /// The committee of the ledger's newest header.
    fn certifying(&self, ledger: LedgerId) -> &Committee {
        let (header, epoch_changes) =
            (self.of(ledger).header(), self.of(ledger).relay_state().epoch_changes());
        let recovered =
            self.of(ledger).relay_state().recoveries().iter().map(|it| &it.recovery.committee);
        let mut known = epoch_changes.iter().map(EpochChange::next).chain(recovered);
        known
            .find(|it| it.digest() == header.committee)
            .unwrap_or(self.of(ledger).config().admission.start(&self.keys.genesis).1)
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

    /// What a relayer shows the lane's source, and then its destination, of the other's last header.
    pub fn confirmations(&self, source: LedgerId, destination: LedgerId) -> [Submission; 2] {
        let (lane, headers) =
            (Lane { source, destination }, [destination, source].map(|it| self.of(it).header()));
        let heads = [headers[1].lane_head(destination), headers[0].applied[source.index()]];
        let tree = self.outboxes[source.index()].tree(destination);
        let proof = ConsistencyProof::build(tree, heads[1].size, heads[0].size).unwrap_or_default();
        [0, 1].map(|end| {
            let (signed_header, proof) = (testing::finalize(headers[end]), proof.clone());
            Submission::Confirmation(Confirmation { lane, signed_header, head: heads[end], proof })
        })
    }

    /// Shows each end of a lane the other's last header.
    pub fn confirm(&mut self, source: LedgerId, destination: LedgerId) {
        let [for_source, for_destination] = self.confirmations(source, destination);
        self.execute(source, for_source);
        self.execute(destination, for_destination);
    }

    /// Recovers `ledger` with a new committee.
    pub fn recover(&mut self, ledger: LedgerId) -> RecoveryProof {
        let era = self.of(ledger).relay_state().era().next();
        let recovery = self.keys.recovery(ledger, era, Epoch(1), &self.keys.committee(4..8));
        self.execute(ledger, Submission::Recovery { recovery: recovery.clone(), lost: None });
        self.time_ms += self.keys.genesis.recovery_delay_ms;
        let header = self.execute_block(ledger, true, Vec::new()).header;
        RecoveryProof { recovery, signed_header: testing::finalize(&header) }
    }

    /// Delivers all that is waiting on a lane.
    pub fn deliver_all(&mut self, source: LedgerId, destination: LedgerId) -> Output {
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

    /// Resumes the lane from A to B at `from`, where B has applied these leaves.
    pub fn resumption(&self, from: u64, applied: &MemoryTree) -> Resumption {
        self.outboxes[A.index()].resumption(B, from, applied)
    }

    pub fn sent(&self, source: LedgerId, destination: LedgerId) -> u64 {
        self.of(source).header().outbound[destination.index()].size
    }

    pub fn cursor(&self, source: LedgerId, destination: LedgerId) -> u64 {
        self.of(destination).header().cursor(source)
    }

    pub fn balance(&self, ledger: LedgerId, account: AccountId) -> u128 {
        self.ledgers[ledger.index()].accounts.balances[account.index()][0]
    }
}
