//! A relayer rests after a slow ledger's answer, and not after a pause of its own.

use std::{ops::Range, sync::Arc, time::Duration};

use futures::stream::BoxStream;
use tidewater_connector::{
    CheckpointId, Destination, InboundEvent, InboundLane, LedgerError, SubmitResult,
};
use tidewater_net::async_trait;
use tidewater_protocol::{
    testing::{Testnet, finalize},
    *,
};
use tokio::{
    sync::{Notify, mpsc},
    time::{Instant, advance, sleep},
};

use super::{
    Context, DestinationView, RelayerMetrics, Storage, confirmations, evidence_submit, history_scan,
};

const LEDGER: LedgerId = LedgerId(0);
const PEER: LedgerId = LedgerId(1);
const LONG: Duration = Duration::from_secs(60);
const SHORT: Duration = Duration::from_secs(10);

/// A ledger that reports each request, and answers it after [`LONG`].
struct SlowLedger(mpsc::UnboundedSender<()>);

impl SlowLedger {
    async fn answer<T>(&self, answer: T) -> T {
        self.0.send(()).unwrap();
        sleep(LONG).await;
        answer
    }
}

#[async_trait]
impl Destination for SlowLedger {
    fn ledger(&self) -> LedgerId {
        LEDGER
    }

    async fn submit(&self, _: Submission) -> SubmitResult {
        self.answer(SubmitResult::Accepted).await
    }

    async fn evidence(&self) -> Result<Vec<Evidence>, LedgerError> {
        self.answer(Ok(Vec::new())).await
    }

    async fn past_checkpoints(
        &self,
        from: Height,
    ) -> Result<(Vec<CheckpointId>, Height), LedgerError> {
        self.answer(Ok((Vec::new(), Height(from.0 + 1)))).await
    }

    fn send_bundle(&self, _: Vec<Delivery>) {
        unreachable!()
    }

    async fn probe(&self, _: LedgerId, _: Sequence) -> bool {
        unreachable!()
    }

    fn inbound(&self, _: &[LedgerId]) -> BoxStream<'static, InboundEvent> {
        unreachable!()
    }

    async fn claim(
        &self,
        _: LedgerId,
        _: u64,
        _: Option<u64>,
    ) -> Result<Option<Range<Sequence>>, LedgerError> {
        unreachable!()
    }

    async fn revisions_of_dispute(&self, _: Digest) -> Result<Vec<Revision>, LedgerError> {
        unreachable!()
    }

    async fn trusted_certificates(
        &self,
        _: LedgerId,
        _: Range<usize>,
    ) -> Result<Vec<Certificate>, LedgerError> {
        unreachable!()
    }

    async fn kept_checkpoints(&self) -> Result<Vec<CheckpointId>, LedgerError> {
        unreachable!()
    }

    async fn past_certificates(
        &self,
        _: Height,
        _: Digest,
    ) -> Result<Vec<Certificate>, LedgerError> {
        unreachable!()
    }

    async fn chain_link(
        &self,
        _: LedgerId,
        _: Era,
        _: Epoch,
    ) -> Result<Option<Chain>, LedgerError> {
        unreachable!()
    }

    async fn followed_committee(
        &self,
        _: LedgerId,
        _: Era,
        _: Epoch,
    ) -> Result<Option<Committee>, LedgerError> {
        unreachable!()
    }
}

/// The time from the ledger's first answer to the next request of `task`. If the relayer `is_paused`,
/// the clock jumps to that answer.
async fn rest_of(task: impl AsyncFnOnce(&Context), is_paused: bool) -> Duration {
    let (folder, genesis) = (tempfile::tempdir().unwrap(), Arc::new(Testnet::new(4, 2).genesis));
    let (asked, mut requests) = mpsc::unbounded_channel();
    let context = Context {
        present: vec![LEDGER, PEER],
        started: Instant::now(),
        chain: genesis.clone().into(),
        genesis,
        sources: Vec::new(),
        served: vec![PEER],
        destinations: vec![Arc::new(SlowLedger(asked))],
        views: Vec::new(),
        served_destinations: [(LEDGER, DestinationView::new(2))].into(),
        confirmed: Default::default(),
        storage: Storage::open(folder.path()).unwrap(),
        metrics: RelayerMetrics::new(),
        scheduler: mpsc::channel(1).0,
        evidence: mpsc::channel(1).0,
    };
    let rest = async {
        requests.recv().await;
        let answered = Instant::now() + LONG;
        if is_paused {
            advance(LONG).await;
        }
        requests.recv().await;
        answered.elapsed()
    };
    tokio::select! {
        () = task(&context) => unreachable!("the task has ended"),
        rest = rest => rest,
    }
}

async fn assert_rests_only_for_the_ledger(task: impl AsyncFn(&Context)) {
    let (slow, paused) = (rest_of(&task, false).await, rest_of(&task, true).await);
    assert!(slow > LONG, "it rested for {slow:?} after a slow answer");
    assert!(paused < SHORT, "it rested for {paused:?} after a pause of its own");
}

#[tokio::test(start_paused = true)]
async fn a_relayers_pause_does_not_delay_its_next_reading_of_evidence() {
    assert_rests_only_for_the_ledger(async |context| {
        evidence_submit::poll_ledger_evidence(context, LEDGER, &Notify::new()).await;
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_relayers_pause_does_not_delay_its_scan() {
    assert_rests_only_for_the_ledger(async |context| {
        let doubts = &context.served_destinations[&LEDGER].doubts;
        doubts.add_unwatched(Height(1)..Height(10));
        history_scan::run(context, LEDGER, doubts).await;
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_relayers_pause_does_not_delay_its_next_confirmation() {
    assert_rests_only_for_the_ledger(async |context| {
        let view = &context.served_destinations[&LEDGER];
        let report = InboundLane { source: PEER, cursor: Sequence(1), ..Default::default() };
        view.on_lane(context.now(), report);
        let header = finalize(&Testnet::new(4, 2).source(PEER).cut());
        loop {
            sleep(Duration::from_secs(1)).await;
            if !view.planner.lock().poll(context.now()).is_empty() {
                let head = header.header.lane_head(LEDGER);
                let received = Some(Part { head, proof: Default::default() });
                let joint = JointConfirmation::new(&header, LEDGER, None, received);
                confirmations::submit(context, LEDGER, joint).await;
            }
        }
    })
    .await;
}
