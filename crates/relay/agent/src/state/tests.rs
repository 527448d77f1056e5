use tidewater_connector::api::{self, Outgoing};
use tidewater_host::{Body, MessageError, UncachedVerifier};
use tidewater_protocol::testing::{TestSource, Testnet, replica_key};
use tidewater_protocol::{LedgerId, Sequence};

use super::*;

const OWN: LedgerId = LedgerId(0);
const OTHER: LedgerId = LedgerId(1);

/// A ledger's state, and the other ledger as a guilty committee presents it.
struct Lane {
    state: State,
    records: Records,
    other: TestSource,
}

impl Lane {
    /// Sends the notices with the numbers 0 to 2.
    async fn with_three_sends() -> Self {
        let (keys, connector) = (Testnet::new(4, 2), Arc::new(api::socket::connect("unused")));
        let mut lane = Self {
            state: State::new(effects::tests::host(&keys, OWN), Parts::default()),
            records: Records::new(connector, &replica_key(OWN, 0), Digest::default()),
            other: keys.source(OTHER),
        };
        let send = |id| Outgoing {
            id,
            destination: keys.genesis.register.ledger_name(OTHER),
            sender: "alice".into(),
            recipient: "bob".into(),
            ..Outgoing::default()
        };
        lane.step(Vec::new(), (0..3).map(send).collect()).await;
        assert_eq!(lane.state.host.header().lane_head(OTHER).size, 3);
        lane
    }

    /// Makes a step, and returns the outcomes that it reports.
    async fn step(&mut self, submissions: Vec<Submission>, sends: Vec<Outgoing>) -> CommitRequest {
        let Self { state, records, .. } = self;
        let input = StepInput {
            time_ms: 1000,
            submissions,
            takes: state.takes(true, Vec::new(), (8, 1000)),
            seed: Some(Digest::default()),
            flags: Some(state.flags()),
            ..StepInput::default()
        };
        let (mut request, verifier) = (CommitRequest::default(), &mut UncachedVerifier);
        let planned = state.plan(&input, &mut request, records, verifier).await.unwrap();
        let result = StepResult { step: state.step() + 1, sends, ..StepResult::default() };
        state.execute(&input, &planned, result, records, verifier).unwrap();
        request
    }

    /// Applies the other ledger's next message.
    async fn receive(&mut self, body: Body<'_>) -> CommitRequest {
        let sequence = self.other.send(OWN, &body.to_bytes()).sequence.0;
        let checkpoint = self.other.cut().checkpoint();
        let delivery = self.other.delivery(&checkpoint, OWN, sequence..sequence + 1);
        self.step(vec![Submission::Delivery(delivery)], Vec::new()).await
    }

    /// The ranges that the next step reports as unknown, and as delivered.
    async fn next_ranges(&mut self) -> [Vec<(u64, u64)>; 2] {
        let CommitRequest { unknown, settled, .. } = self.step(Vec::new(), Vec::new()).await;
        [unknown, settled].map(|ranges| ranges.iter().map(|it| (it.start, it.before)).collect())
    }
}

fn refusal(of: u64, root: Digest) -> Body<'static> {
    Body::refusing(None, Sequence(of), root, MessageError::Declined).unwrap()
}

#[tokio::test]
async fn a_send_that_a_disclaimer_hides_ends_without_a_later_send_and_its_refusal_corrects_that() {
    let mut lane = Lane::with_three_sends().await;
    let root = lane.state.host.header().lane_head(OTHER).root;
    lane.receive(Body::disclaiming(Sequence(2))).await;
    assert!(lane.state.has_reports());
    assert_eq!(lane.next_ranges().await, [vec![(0, 3)], vec![]]);
    assert!(!lane.state.has_reports());
    let corrections = lane.receive(refusal(2, root)).await.corrections;
    assert!(corrections.iter().map(|it| it.sequence).eq([2]));
}

#[tokio::test]
async fn a_forged_refusal_hides_only_the_sends_up_to_its_own() {
    let mut lane = Lane::with_three_sends().await;
    lane.other.applied[OWN.index()] = lane.state.host.header().lane_head(OTHER);
    let request = lane.receive(refusal(1, Digest::of(b"another lane"))).await;
    assert!(request.refused.is_empty() && request.settled.is_empty());
    assert_eq!(lane.next_ranges().await, [[(0, 2)], [(2, 3)]]);
    assert_eq!(lane.next_ranges().await, [[]; 2]);
}
