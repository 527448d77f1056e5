//! Fair shares of CPU time: a rate limiter (GCRA) for each caller, whose rate is an equal part of a
//! [`CpuPool`].
//!
//! Each poll of a caller's task, a *step*, is timed and charged to it, multiplied by the number of
//! callers in debt. So busy callers divide the pool evenly, and one alone may use all of it. A
//! caller waits only for its own debt. A step cannot be interrupted, so steps must be short:
//! `short_polls` sees to that for connections.

use std::{
    cell::Cell,
    collections::{BTreeSet, HashMap},
    future::poll_fn,
    hash::Hash,
    sync::Arc,
    task::ready,
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::time::{Instant, sleep_until};

use crate::Gcra;

/// The debt that a caller may have before it waits.
const BURST: Duration = Duration::from_millis(10);
/// The longest that a thread sleeps before one step, so that it can still be stopped. The debt remains.
const LONGEST_SLEEP: Duration = Duration::from_millis(200);
/// The thread's clock takes a system call, so it is not read again for a shorter time than this.
const CLOCK_ERROR: Duration = Duration::from_micros(200);

thread_local! {
    /// When this thread's processor time was last read, and what it was.
    static LAST_READING: Cell<Option<(std::time::Instant, Duration)>> = const { Cell::new(None) };
    /// The step that is being measured on this thread.
    static STEP: Cell<Option<Step>> = const { Cell::new(None) };
}

/// A step that is being charged to a caller.
#[derive(Clone, Copy)]
pub(crate) struct Step {
    /// The address of the caller's account.
    pub caller: usize,
    /// Whether it runs on the one thread of its whole class, which nothing may block for long.
    pub has_shared_thread: bool,
    /// The work that other threads have done for it, and that it is charged for too.
    elsewhere: Duration,
}

impl Step {
    /// The step that runs on this thread, unless the work is the process's own.
    pub fn current() -> Option<Self> {
        STEP.get()
    }

    /// Charges the current step for work that was done on another thread.
    pub fn charge(cost: Duration) {
        STEP.set(STEP.get().map(|it| Self { elsewhere: it.elsewhere + cost, ..it }));
    }
}

/// Processor time that the callers of one class share. `K` tells callers apart.
pub struct CpuPool<K> {
    pool: Arc<Pool>,
    accounts: Mutex<HashMap<K, Arc<Account>>>,
}

struct Pool {
    cores: f64,
    /// When each caller's debt ends, with its account's address to tell equal times apart.
    debts: Mutex<BTreeSet<(Instant, usize)>>,
    /// The limit on the whole thread, if the pool has a thread to itself.
    duty_cycle: Option<Mutex<DutyCycle>>,
}

struct Account {
    pool: Arc<Pool>,
    limiter: Mutex<Gcra<Instant>>,
    /// The caller's waiting tasks queue here, so that they need one timer between them.
    waiting: tokio::sync::Mutex<()>,
}

/// Keeps a whole thread within its pool, however many callers come with no debt.
struct DutyCycle {
    /// The thread's processor time at the end of the last step.
    used: Duration,
    limiter: Gcra<Instant>,
}

impl<K: Hash + Eq> CpuPool<K> {
    /// A pool of so many cores.
    pub fn new(cores: f64) -> Self {
        Self::with(Pool { cores, debts: Mutex::default(), duty_cycle: None })
    }

    /// A pool whose steps all run on one thread that does nothing else. That thread sleeps whenever
    /// it has used more than `cores`.
    pub fn with_own_thread(cores: f64) -> Self {
        let duty_cycle = DutyCycle { used: Duration::ZERO, limiter: Gcra::new(Instant::now()) };
        Self::with(Pool { cores, debts: Mutex::default(), duty_cycle: Some(duty_cycle.into()) })
    }

    fn with(pool: Pool) -> Self {
        Self { pool: Arc::new(pool), accounts: Mutex::default() }
    }

    /// The share of `caller`. All its connections have the same one, and its debt outlasts them.
    pub fn share_of(&self, caller: K) -> CpuShare {
        let (mut accounts, now) = (self.accounts.lock(), Instant::now());
        if accounts.len() == accounts.capacity() {
            accounts
                .retain(|_, it| Arc::strong_count(it) > 1 || it.limiter.lock().paid_until() > now);
        }
        let new = || Account {
            pool: self.pool.clone(),
            limiter: Gcra::new(now).into(),
            waiting: ().into(),
        };
        CpuShare(Some(accounts.entry(caller).or_insert_with(|| new().into()).clone()))
    }
}

impl Account {
    fn is_overdrawn(&self) -> bool {
        self.limiter.lock().blocked_until(Instant::now(), BURST).is_some()
    }

    fn charge(&self, cost: Duration) {
        let (id, now) = (std::ptr::from_ref(self).addr(), Instant::now());
        let (mut limiter, mut debts) = (self.limiter.lock(), self.pool.debts.lock());
        debts.remove(&(limiter.paid_until(), id));
        while debts.first().is_some_and(|(end, _)| *end <= now) {
            debts.pop_first();
        }
        let price = (debts.len() + 1) as f64 / self.pool.cores;
        // The charge is dated to the step's start, since the time that the step took repays part of
        // it.
        limiter.charge(now - cost, cost.mul_f64(price));
        debts.insert((limiter.paid_until(), id));
    }
}

impl DutyCycle {
    fn charge(&mut self, cores: f64, used: Duration, elsewhere: Duration) {
        let (cost, now) = (used.saturating_sub(self.used) + elsewhere, Instant::now());
        self.limiter.charge(now - BURST, cost.div_f64(cores));
        self.used = used;
    }

    /// Sleeps before a step. A sleep after the step would repay that caller's debt, so the caller
    /// would never be throttled, and all its tasks would run ahead of other callers'.
    fn sleep_if_over(&self) {
        let over = self.limiter.paid_until().saturating_duration_since(Instant::now() + BURST);
        std::thread::sleep(over.min(LONGEST_SLEEP));
    }
}

/// One caller's share of a pool. The default belongs to no caller, and never waits.
#[derive(Clone, Default)]
pub struct CpuShare(Option<Arc<Account>>);

impl CpuShare {
    /// Creates a share of `cores` that is in no pool with others.
    pub fn of_cores(cores: f64) -> Self {
        CpuPool::new(cores).share_of(())
    }

    /// Runs `work`, and charges for each step. While the caller is over its limit, the next step
    /// waits.
    pub fn run<T>(self, work: impl Future<Output = T>) -> impl Future<Output = T> {
        // An `async fn` would hold room for several copies of `work`, in every open call.
        let (mut work, mut wait) = (Box::pin(work), None::<BoxFuture<()>>);
        poll_fn(move |cx| {
            if wait.is_some() || self.0.as_ref().is_some_and(|it| it.is_overdrawn()) {
                let share = self.clone();
                let ready = || async move { share.ready().await }.boxed();
                ready!(wait.get_or_insert_with(ready).poll_unpin(cx));
                wait = None;
            }
            self.measure(|| work.as_mut().poll(cx))
        })
    }

    /// Waits until the caller is within its limit.
    pub async fn ready(&self) {
        let Some(account) = &self.0 else { return };
        let _first = account.waiting.lock().await;
        while account.is_overdrawn() {
            let due = account.limiter.lock().paid_until() - BURST;
            sleep_until(due).await;
        }
    }

    /// Does `work` at once, and charges for the processor time that it takes.
    pub fn measure<T>(&self, work: impl FnOnce() -> T) -> T {
        let Some(account) = &self.0 else { return work() };
        if let Some(duty_cycle) = &account.pool.duty_cycle {
            duty_cycle.lock().sleep_if_over();
        }
        let outer = STEP.replace(Some(Step {
            caller: Arc::as_ptr(account).addr(),
            has_shared_thread: account.pool.duty_cycle.is_some(),
            elsewhere: Duration::ZERO,
        }));
        let (result, cost) = cpu_timed(work);
        let elsewhere = STEP.replace(outer).map_or(Duration::ZERO, |it| it.elsewhere);
        account.charge(cost + elsewhere);
        if let Some(duty_cycle) = &account.pool.duty_cycle {
            duty_cycle.lock().charge(account.pool.cores, thread_time(), elsewhere);
        }
        result
    }
}

impl<F: Future<Output: Send> + Send + 'static> hyper::rt::Executor<F> for CpuShare {
    fn execute(&self, work: F) {
        tokio::spawn(self.clone().run(work));
    }
}

/// Returns the result of `work` and its processor time, which is at most 200 µs too long.
/// The wall clock alone would charge for all the time in which the thread was descheduled.
pub fn cpu_timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let began = std::time::Instant::now();
    let recent = LAST_READING.get().filter(|(at, _)| began - *at < CLOCK_ERROR);
    let (before, result) = (recent.map_or_else(thread_time, |(_, time)| time), work());
    let wall = began.elapsed();
    (result, if wall < CLOCK_ERROR { wall } else { wall.min(thread_time().saturating_sub(before)) })
}

fn thread_time() -> Duration {
    let time = clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default();
    LAST_READING.set(Some((std::time::Instant::now(), time)));
    time
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use tokio::task::{JoinSet, yield_now};

    use super::*;

    const STEP: Duration = Duration::from_micros(500);

    #[test]
    fn a_task_holds_no_copy_of_its_work() {
        let work = std::future::ready([0_u8; 4_096]);
        assert!(size_of_val(&CpuShare::of_cores(1.0).run(work)) < 100);
    }

    fn spin(length: Duration) {
        let end = thread_time() + length;
        while thread_time() < end {}
    }

    async fn work(steps: Arc<AtomicU32>, limit: u32) {
        while steps.fetch_add(1, Relaxed) < limit {
            spin(STEP);
            yield_now().await;
        }
    }

    #[tokio::test]
    async fn no_number_of_callers_takes_more_of_a_thread_than_its_pool() {
        let (pool, began) = (CpuPool::with_own_thread(0.1), Instant::now());
        for caller in 0..200 {
            pool.share_of(caller).run(async { spin(STEP) }).await;
        }
        assert!(began.elapsed() + 3 * BURST >= 200 * 10 * STEP);
    }

    #[tokio::test]
    async fn busy_callers_together_stay_within_the_pool() {
        let (pool, began, steps) = (CpuPool::new(0.1), Instant::now(), Arc::<AtomicU32>::default());
        let callers = (0..4).map(|caller| pool.share_of(caller).run(work(steps.clone(), 200)));
        JoinSet::from_iter(callers).join_all().await;
        // Each caller's first steps are within its burst.
        assert!(began.elapsed() >= (200 - 4 * 4) * 10 * STEP);
    }

    #[tokio::test]
    async fn a_caller_gains_nothing_by_opening_more_connections() {
        let (pool, [greedy, modest]) = (CpuPool::new(0.2), [(); 2].map(|()| Arc::default()));
        let flood = (0..50).map(|_| pool.share_of(0).run(work(Arc::clone(&greedy), u32::MAX)));
        let _flood = JoinSet::from_iter(flood);
        pool.share_of(1).run(work(modest, 100)).await;
        assert!(greedy.load(Relaxed) < 200, "{greedy:?}");
    }

    #[tokio::test]
    async fn a_debt_outlasts_its_connection_and_holds_up_no_other_caller() {
        let pool = CpuPool::new(1e-6);
        pool.share_of(0).run(async { spin(STEP) }).await;
        for other in 1..100 {
            assert_eq!(pool.share_of(other).run(async {}).now_or_never(), Some(()));
        }
        assert_eq!(pool.share_of(0).run(async {}).now_or_never(), None);
    }
}
