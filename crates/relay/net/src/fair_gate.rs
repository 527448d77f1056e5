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

/// Admits a few listed callers at a time to one resource.
pub struct FairGate(Mutex<State>);

struct State {
    free: usize,
    /// Virtual time: the start tag of the last use that was admitted.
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
            (state.free, state.now) = (state.free - 1, state.start_tag(caller));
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
            Some((tag, place)) => {
                state.now = tag;
                state.waiting.remove(place).1.notify_one();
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

    #[tokio::test]
    async fn the_public_never_queues_and_pays_from_its_share_of_the_processor() {
        let (gate, share) = (FairGate::new(0), CpuPool::with_own_thread(0.3).share_of(()));
        assert!(share.measure(|| gate.run(far(), || ((), Duration::from_secs(600)))).is_some());
        assert_eq!(share.run(async {}).now_or_never(), None);
    }
}
