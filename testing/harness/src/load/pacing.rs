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

use parking_lot::{Mutex, MutexGuard};
use rayon::ThreadPool;

use super::{Clients, Composed, Composer, Schedule, State};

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
    signers: &ThreadPool,
    clients: &Clients,
    state: &Mutex<State>,
) -> Option<()> {
    let pause = |time: Duration| {
        sleep(time.clamp(SHORTEST_SLEEP, LONGEST_SLEEP));
        (!state.lock().stopped).then_some(())
    };
    for slice in slices.into_iter().flatten() {
        let mut unsent = slice.iter().peekable();
        while let Some(first) = unsent.peek() {
            if let Some(early) = (start + first.draft.due).checked_duration_since(Instant::now()) {
                pause(early)?;
                continue;
            }
            // All that is due goes under one lock, since each wait for it can cost a time slice.
            let mut locked = state.lock();
            while let Some(composed) = unsent.next_if(|it| start + it.draft.due <= Instant::now()) {
                let tag = locked.sending(composed, start.elapsed() - composed.draft.due)?;
                while !clients.submit(composed, tag) {
                    if composed.draft.gives_up {
                        locked.not_sent(tag);
                        break;
                    }
                    MutexGuard::unlocked(&mut locked, || pause(SLICE))?;
                }
            }
        }
        // Freeing what was given up would take most of this thread's time.
        signers.spawn(|| drop(slice));
    }
    Some(())
}
