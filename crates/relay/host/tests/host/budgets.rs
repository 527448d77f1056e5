//! Budgets are announced to their sources, and a source that exceeds its budget is paused.

use tidewater_host::*;
use tidewater_protocol::*;

use crate::limits::signed;
use crate::network::*;

const SMALL: Budget = Budget { bytes_per_s: 10_000, fuel_per_s: 10_000 };

impl Network {
    /// The next order of the governors of `destination`, about its lane from `source`.
    pub fn next_order(
        &self,
        source: LedgerId,
        destination: LedgerId,
        change: LimitChange,
    ) -> LimitOrder {
        let lanes = self.of(destination).limit_summaries();
        let number = lanes.iter().find(|it| it.source == source).expect("a lane").next_order;
        let order = LimitOrder::new(Lane { source, destination }, number, change);
        let Submission::LimitOrder(order) = signed(self, destination, 2, order) else { panic!() };
        order
    }

    pub fn set_budget(&mut self, source: LedgerId, destination: LedgerId, budget: Budget) {
        let order = self.next_order(source, destination, LimitChange::SetBudget(budget));
        assert_eq!(self.execute(destination, Submission::LimitOrder(order)).events.len(), 1);
    }

    fn budget(&self, source: LedgerId, destination: LedgerId) -> Budget {
        self.of(source).limiter().budget(destination)
    }
}

fn notice(bytes: usize) -> SendRequest {
    request(B, BOB, Payload::Notice { text: vec![0; bytes].into() })
}

#[test]
fn a_budget_is_announced_to_its_source_alone_and_a_ledgers_own_to_nobody() {
    let mut net = Network::new();
    net.set_budget(A, B, SMALL);
    net.set_budget(C, C, SMALL);
    assert_eq!((net.budget(A, B), net.sent(B, A), net.sent(B, C)), (Budget::default(), 1, 0));
    assert_eq!(reasons(&net.deliver_all(B, A)), []);
    let budgets =
        [(A, B), (A, C), (A, A), (B, A), (C, C)].map(|(from, to)| net.budget(from, to) == SMALL);
    assert_eq!(budgets, [true, false, false, false, true]);
    assert_eq!((net.sent(A, B), net.sent(C, A), net.sent(C, B)), (0, 0, 0));
}

#[test]
fn an_order_that_does_not_suit_its_lane_or_an_impossible_budget_changes_nothing() {
    let mut net = Network::new();
    let zero = Budget { bytes_per_s: 0, ..SMALL };
    let shares = LimitChange::SetShares { shares: Vec::new() };
    for (source, change) in
        [(A, shares), (B, LimitChange::Pause), (A, LimitChange::SetBudget(zero))]
    {
        let order = net.next_order(source, B, change);
        assert_eq!(net.execute(B, Submission::LimitOrder(order)).events, []);
    }
    let bodies = [zero, Budget { fuel_per_s: u64::MAX, ..SMALL }].map(|budget| {
        let content = Content::Announcement(Announcement::Budget(budget));
        Body { from: b"0", to: b"0", expires_ms: None, content }.to_bytes()
    });
    let forged = Submission::Delivery(net.forge(&bodies));
    assert_eq!(reasons(&net.execute(B, forged)), [MessageError::Malformed; 2]);
}

#[test]
fn a_captured_source_is_paused_beyond_its_budget_and_goes_on_at_that_rate() {
    let mut net = Network::with(|config| config.limits.budget.bytes_per_s = 1000);
    let flood = net.forge(&vec![notice(MAX_DATA).body(&ALICE.address()).to_bytes(); 100]);
    let head = flood.certificate.checkpoint.lane(B).copied().unwrap();
    let prover = InclusionProver::new(&flood.batch, head).unwrap();
    let mut offer_next = |ms| {
        net.time_ms += ms;
        let batch = prover.prove(Sequence(net.cursor(A, B))).unwrap();
        net.execute(B, Submission::Delivery(Delivery { batch, ..flood.clone() }));
        (net.cursor(A, B), net.of(B).pause(A))
    };
    // Two backlogs are 4 MB at this rate, and the bursts that an honest source may have are 84 MiB.
    let stood = std::iter::repeat_with(|| offer_next(0)).nth(95);
    assert_eq!(stood, Some((89, Some(Pause::OverBudget))));
    assert_eq!(offer_next(1_050_000), (90, Some(Pause::OverBudget)));
    assert_eq!(offer_next(1000), (90, Some(Pause::OverBudget)));
}
