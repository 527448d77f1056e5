//! Fair shares of a resource that works outside its caller's thread, such as a database connection.
//!
//! A caller's quota counts only the processor time of its own threads, which sleep meanwhile. So listed
//! keys are served by start-time fair queueing (Goyal, Vin and Cheng, 1996): the one that has cost least
//! goes next. The public has one thread, which must not wait in a queue. It goes at once, and the cost
//! is taken from its share of the processor. The process's own work goes at once too.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

use crate::cpu_share::Step;

/// How much of its unused share a caller keeps. One request may use the resource many times in a row,
/// and is in no queue in between. Without credit, each use would wait for a turn of every other caller.
/// It exceeds the cost of two of the largest uses, by which virtual time can leap.
const CREDIT: Duration = Duration::from_millis(100);

/// Admits a few listed callers at a time to one resource.
pub struct FairGate(Mutex<State>);

struct State {
    free: usize,
    /// Virtual time: [`CREDIT`] before the greatest start tag that was admitted.
    now: Duration,
    /// The virtual time until which each caller has been served, if that is later.
    served_until: HashMap<usize, Duration>,
    /// The callers that wait, in the order of their arrival. An entry is removed to admit it.
    waiting: Vec<(usize, Arc<Condvar>)>,
}

impl State {
    fn start_tag(&self, caller: usize) -> Duration {
        self.served_until.get(&caller).map_or(self.now, |it| self.now.max(*it))
    }

    fn admit(&mut self, caller: usize) {
        self.now = self.now.max(self.start_tag(caller).saturating_sub(CREDIT));
    }
}

impl FairGate {
    /// A gate that admits so many uses at once.
    pub fn new(concurrency: usize) -> Self {
        let (now, served_until, waiting) = Default::default();
        Self(Mutex::new(State { free: concurrency, now, served_until, waiting }))
    }

    /// Blocks until the caller whose work runs on this thread is admitted, and then runs `work`, which
    /// also returns what it cost the resource. Returns `None` if the caller still waits at `deadline`.
    pub fn run<T>(&self, deadline: Instant, work: impl FnOnce() -> (T, Duration)) -> Option<T> {
        let Some(Step { caller, has_shared_thread: false, .. }) = Step::current() else {
            let (result, cost) = work();
            Step::charge(cost);
            return Some(result);
        };
        self.enter(caller, deadline)?;
        let (result, cost) = work();
        self.leave(caller, cost);
        Some(result)
    }

    fn enter(&self, caller: usize, deadline: Instant) -> Option<()> {
        let mut state = self.0.lock();
        if state.free > 0 {
            state.free -= 1;
            state.admit(caller);
            return Some(());
        }
        let own = Arc::new(Condvar::new());
        state.waiting.push((caller, own.clone()));
        while let Some(place) = state.waiting.iter().position(|(_, it)| Arc::ptr_eq(it, &own)) {
            if Instant::now() >= deadline {
                state.waiting.remove(place);
                return None;
            }
            own.wait_until(&mut state, deadline);
        }
        Some(())
    }

    fn leave(&self, caller: usize, cost: Duration) {
        let state = &mut *self.0.lock();
        state.served_until.insert(caller, state.start_tag(caller) + cost);
        let tags = state.waiting.iter().map(|(caller, _)| state.start_tag(*caller));
        match tags.zip(0..).min() {
            Some((_, place)) => {
                let (next, condvar) = state.waiting.remove(place);
                state.admit(next);
                condvar.notify_one();
            }
            None => state.free += 1,
        }
        state.served_until.retain(|_, until| *until > state.now);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::cpu_share::CpuPool;

    fn far() -> Instant {
        Instant::now() + Duration::from_secs(120)
    }

    #[test]
    fn a_caller_who_has_cost_little_passes_all_that_a_greedy_one_has_queued() {
        let (gate, pool, order) = (FairGate::new(1), CpuPool::new(1.0), Mutex::new(Vec::new()));
        let [greedy, modest] = ["greedy", "modest"].map(|name| (name, pool.share_of(name)));
        let (gate, order, deadline) = (&gate, &order, far());
        std::thread::scope(|threads| {
            let queue_all = || {
                for (count, (name, share)) in (1..).zip([&greedy, &greedy, &greedy, &modest]) {
                    let work = || (order.lock().push(*name), Duration::from_millis(1));
                    threads.spawn(move || share.measure(|| gate.run(deadline, work)));
                    while gate.0.lock().waiting.len() < count && Instant::now() < deadline {
                        std::thread::sleep(Duration::from_millis(1));
                    }
                }
                assert_eq!(gate.run(Instant::now(), || ((), Duration::ZERO)), None);
                ((), Duration::from_secs(1))
            };
            greedy.1.measure(|| gate.run(deadline, queue_all));
        });
        assert_eq!(*order.lock(), ["modest", "greedy", "greedy", "greedy"]);
        assert_eq!(gate.0.lock().free, 1);
    }

    #[test]
    fn a_caller_with_one_small_use_at_a_time_does_not_wait_for_a_turn_of_every_other() {
        const MODEST: usize = 0;
        let gate = FairGate::new(1);
        let queue = |caller| gate.0.lock().waiting.push((caller, Arc::default()));
        let sum_of_waiting = || gate.0.lock().waiting.iter().map(|it| it.0).sum::<usize>();
        gate.enter(MODEST, far());
        (1..=18).for_each(queue);
        let (mut user, mut modest_uses) = (MODEST, 0);
        for _ in 0..380 {
            let before = sum_of_waiting();
            gate.leave(user, Duration::from_micros(if user == MODEST { 300 } else { 15_000 }));
            let next = before - sum_of_waiting();
            queue(user);
            (user, modest_uses) = (next, modest_uses + usize::from(next == MODEST));
        }
        assert!(modest_uses > 150, "{modest_uses} of 380");
    }

    #[tokio::test]
    async fn the_public_never_queues_and_pays_from_its_share_of_the_processor() {
        let (gate, share) = (FairGate::new(0), CpuPool::with_own_thread(0.3).share_of(()));
        assert!(share.measure(|| gate.run(far(), || ((), Duration::from_secs(600)))).is_some());
        assert_eq!(share.run(async {}).now_or_never(), None);
    }
}
