//! The load's own threads: some sign ahead of time, and one sends each transaction when it is due.
//!
//! Neither waits for the network. If the machine cannot keep up, transactions leave late, their
//! clocks run from the scheduled time all the same, and the lateness is reported.

use std::{
    sync::{
        Arc,
        mpsc::{Receiver, SyncSender, sync_channel},
    },
    thread::sleep,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rayon::ThreadPool;
use tidewater_client::Session;
use tidewater_proof::LedgerId;

use super::{Composed, Composer, Schedule, State};

/// How much of the schedule is signed in one go.
const SLICE: Duration = Duration::from_millis(10);
/// How many slices may wait for their time.
pub(super) const SLICES_AHEAD: usize = 80;
/// Waking more often than this would cost more than it gains.
const SHORTEST_SLEEP: Duration = Duration::from_micros(200);
/// How soon the sending thread notices that the load was stopped.
const LONGEST_SLEEP: Duration = Duration::from_millis(100);

/// Transactions that are signed, or soon will be.
pub(super) type Slice = Receiver<Vec<Composed>>;

/// Has the whole schedule signed, unless nobody takes the slices any more. Each slice is a job of
/// its own, so a signer that the system has put aside holds up none of the others.
pub(super) fn sign(
    schedule: Schedule,
    composer: Arc<Composer>,
    signers: &ThreadPool,
    slices: &SyncSender<Slice>,
) {
    let mut schedule = schedule.peekable();
    while let Some(end) = schedule.peek().map(|first| first.due + SLICE) {
        let drafts = Vec::from_iter(std::iter::from_fn(|| schedule.next_if(|it| it.due < end)));
        let ((signed, slice), composer) = (sync_channel(1), composer.clone());
        signers.spawn(move || {
            let _ = signed.send(drafts.into_iter().map(|it| composer.compose(it)).collect());
        });
        if slices.send(slice).is_err() {
            return;
        }
    }
}

/// Sends every transaction at its time after `start`, until they end or the load is stopped.
pub(super) fn send(
    slices: Receiver<Slice>,
    start: Instant,
    session: &Session,
    state: &Mutex<State>,
) -> Option<()> {
    let pause = |time: Duration| {
        sleep(time.clamp(SHORTEST_SLEEP, LONGEST_SLEEP));
        (!state.lock().stopped).then_some(())
    };
    'sending: for composed in slices.into_iter().flatten().flatten() {
        let due = start + composed.draft.due;
        while let Some(early) = due.checked_duration_since(Instant::now()) {
            pause(early)?;
        }
        let tag = state.lock().sending(&composed, due.elapsed())?;
        let submit = || match &composed.content {
            Ok(transaction) if composed.draft.gives_up => {
                session.try_submit(transaction.clone(), tag)
            }
            Ok(transaction) => session.submit(transaction.clone(), tag),
            Err(bytes) => session.submit_raw(LedgerId(composed.draft.source), bytes.clone(), tag),
        };
        while submit().is_err() {
            if composed.draft.gives_up {
                state.lock().give_up(tag, due.elapsed());
                continue 'sending;
            }
            pause(SLICE)?;
        }
        if let (true, Ok(transaction)) = (composed.draft.resubmitted, composed.content) {
            session.submit_copy(transaction);
        }
    }
    Some(())
}
