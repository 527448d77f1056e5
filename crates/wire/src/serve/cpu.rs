//! Fair sharing of processor time among connections: start-time fair queuing (Goyal, Vin and Cheng,
//! 1996) behind a token bucket.
//!
//! The connections of one [`Scheduler`] together get a fixed share of one core. While they want more,
//! the one that has used least goes first, and a caller with many connections gets no more than one with few.
//! Likewise all the addresses of one [`Prefix`] get no more than its weight.
//! A new connection starts where its prefixes' others left off, so reconnecting gains nothing.
//! A connection may earn credit by bringing useful work, for itself and for its caller's other
//! connections. While it has credit, it waits for nobody. For a while after that it has a larger share than
//! strangers, since a payer that has stopped sending must yet read the blocks with its receipts.
//! A step cannot be interrupted, so the longest step bounds how long a light connection waits.

use std::{
    collections::{BTreeMap, HashMap},
    future::poll_fn,
    net::IpAddr,
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll, Waker, ready},
    time::Duration,
};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tidewater_proof::VerifyingKey;
use tokio::time::{Instant, Sleep, sleep_until};

use super::prefix::Prefix;

/// How far the connections may run ahead of their share.
const BURST: Duration = Duration::from_millis(10);
/// The most credit that a connection can save up.
const MAX_CREDIT: Duration = Duration::from_millis(200);
/// How many times a stranger's share a caller gets that has lately earned credit.
const CUSTOMER_WEIGHT: u32 = 64;
/// For how long after the last time.
const CUSTOMER_FOR: Duration = Duration::from_secs(60);
/// How many callers are remembered, unless more than that are connected.
const REMEMBERED: usize = 16_384;

/// Whose connection it is.
#[derive(Clone, Copy)]
pub(super) enum Owner {
    Address(IpAddr),
    Identity(VerifyingKey),
}

/// Connections that have a bounded share together.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Group {
    Prefix(Prefix),
    Identity(VerifyingKey),
}

impl Group {
    /// The owner's own comes first.
    fn all_of(owner: Owner) -> Vec<Self> {
        match owner {
            Owner::Address(address) => Prefix::all_of(address).map(Self::Prefix).into(),
            Owner::Identity(key) => vec![Self::Identity(key)],
        }
    }

    fn weight(self) -> u32 {
        match self {
            Self::Prefix(prefix) => prefix.weight,
            Self::Identity(_) => 1,
        }
    }
}

/// A place in the queue: the virtual start time, and a number that breaks ties.
type Ticket = (Duration, u64);

#[derive(Clone)]
pub(super) struct Scheduler(Arc<Mutex<Queue>>);

struct Queue {
    /// The share of one core.
    share: f64,
    /// The time until which the work done so far has used up the share.
    paid_until: Instant,
    /// The virtual start time of the step that ran last.
    virtual_now: Duration,
    waiting: BTreeMap<Ticket, Waker>,
    tickets: u64,
    groups: HashMap<Group, Shared>,
}

/// What one group's connections have in common.
#[derive(Default)]
struct Shared {
    connections: u32,
    /// Any of them may use it after its own. So a payer's receipts do not queue either.
    credit: Duration,
    customer_until: Option<Instant>,
    /// The virtual time until which their steps have used up the group's share.
    finish: Duration,
}

impl Scheduler {
    pub fn new(share: f64) -> Self {
        let (virtual_now, waiting, groups) = Default::default();
        let paid_until = Instant::now();
        Self(Arc::new(Mutex::new(Queue {
            share,
            paid_until,
            virtual_now,
            waiting,
            tickets: 0,
            groups,
        })))
    }

    /// The share of a new connection.
    pub fn join(&self, owner: Owner) -> CpuShare {
        let mut queue = self.0.lock();
        if queue.groups.len() >= REMEMBERED {
            queue.groups.retain(|_, shared| shared.connections > 0);
        }
        let (groups, mut finish) = (Group::all_of(owner), Duration::ZERO);
        for group in &groups {
            let shared = queue.shared(*group);
            shared.connections += 1;
            finish = finish.max(shared.finish);
        }
        let account = Mutex::new(Account { finish, ..Account::default() });
        CpuShare(Some(Arc::new(Flow { queue: self.0.clone(), groups, account })))
    }
}

impl Queue {
    fn shared(&mut self, group: Group) -> &mut Shared {
        self.groups.entry(group).or_default()
    }

    fn wake_first(&self) {
        self.waiting.values().take(1).for_each(Waker::wake_by_ref);
    }
}

struct Flow {
    queue: Arc<Mutex<Queue>>,
    groups: Vec<Group>,
    account: Mutex<Account>,
}

impl Flow {
    fn owner(&self) -> Group {
        self.groups[0]
    }
}

#[derive(Default)]
struct Account {
    credit: Duration,
    /// The virtual time at which its last step ended.
    finish: Duration,
    suspended_until: Option<Instant>,
}

/// Takes `cost` from `credit`, and returns what remains to be paid.
fn spend(credit: &mut Duration, cost: Duration) -> Duration {
    let owed = cost.saturating_sub(*credit);
    *credit = credit.saturating_sub(cost);
    owed
}

impl Drop for Flow {
    fn drop(&mut self) {
        let mut queue = self.queue.lock();
        self.groups.iter().for_each(|group| queue.shared(*group).connections -= 1);
    }
}

/// One connection's share of the processor. The default belongs to no connection, and never waits.
#[derive(Clone, Default)]
pub struct CpuShare(Option<Arc<Flow>>);

impl CpuShare {
    /// The share of the connection that `request` came on.
    pub fn of<T>(request: &tonic::Request<T>) -> Self {
        request.extensions().get().cloned().unwrap_or_default()
    }

    /// Runs `work`, each step of it when this connection is next, and charges for the steps.
    pub async fn run<T>(self, work: impl Future<Output = T>) -> T {
        let Some(flow) = &self.0 else { return work.await };
        let (mut work, mut waiter) = (pin!(work), Waiter { flow, ticket: None, timer: None });
        poll_fn(|cx| {
            ready!(waiter.poll_ready(cx));
            let step = self.measure(|| work.as_mut().poll(cx));
            waiter.leave();
            step
        })
        .await
    }

    /// Does `work` at once, on any thread, and charges for the processor time that it takes.
    pub fn measure<T>(&self, work: impl FnOnce() -> T) -> T {
        let Some(flow) = &self.0 else { return work() };
        let began = thread_time();
        let result = work();
        let (cost, mut account) = (thread_time().saturating_sub(began), flow.account.lock());
        let mut queue = flow.queue.lock();
        let (virtual_now, shared) = (queue.virtual_now, queue.shared(flow.owner()));
        let owed = spend(&mut shared.credit, spend(&mut account.credit, cost));
        if !owed.is_zero() {
            let (now, start) = (Instant::now(), account.finish.max(virtual_now));
            let weight = if shared.customer_until > Some(now) { CUSTOMER_WEIGHT } else { 1 };
            for group in &flow.groups {
                let (shared, part) = (queue.shared(*group), owed / (weight * group.weight()));
                shared.finish = shared.finish.max(virtual_now) + part;
                // The group that is most crowded for its weight decides.
                account.finish = account.finish.max(start + part * shared.connections);
            }
            queue.paid_until = queue.paid_until.max(now) + owed.div_f64(queue.share);
        }
        result
    }

    /// Gives credit for useful work, and half as much again to all of the caller's connections.
    pub fn reward(&self, credit: Duration) {
        if let Some(flow) = self.0.as_ref().filter(|_| !credit.is_zero()) {
            let mut account = flow.account.lock();
            account.credit = MAX_CREDIT.min(account.credit + credit);
            let mut queue = flow.queue.lock();
            let shared = queue.shared(flow.owner());
            shared.credit = MAX_CREDIT.min(shared.credit + credit / 2);
            shared.customer_until = Some(Instant::now() + CUSTOMER_FOR);
        }
    }

    /// The credit that this connection could use.
    pub(super) fn credit(&self) -> Duration {
        let Some(flow) = &self.0 else { return Duration::ZERO };
        let own = flow.account.lock().credit;
        own + flow.queue.lock().shared(flow.owner()).credit
    }

    /// Takes `penalty` from the credit, and suspends the connection for what the credit does not cover,
    /// times the number of its owner's connections.
    pub fn penalize(&self, penalty: Duration) {
        if let Some(flow) = &self.0 {
            let (mut account, now) = (flow.account.lock(), Instant::now());
            let connections = flow.queue.lock().shared(flow.owner()).connections;
            let pause = spend(&mut account.credit, penalty) * connections;
            account.suspended_until =
                Some(account.suspended_until.map_or(now, |it| it.max(now)) + pause);
        }
    }
}

impl<F: Future<Output: Send> + Send + 'static> hyper::rt::Executor<F> for CpuShare {
    fn execute(&self, work: F) {
        tokio::spawn(self.clone().run(work));
    }
}

/// One task's wait for its next step. Only the first in the queue keeps a timer; it wakes the next when it leaves.
struct Waiter<'a> {
    flow: &'a Flow,
    ticket: Option<Ticket>,
    timer: Option<Pin<Box<Sleep>>>,
}

impl Waiter<'_> {
    fn poll_ready(&mut self, cx: &mut Context) -> Poll<()> {
        loop {
            let Some(due) = ready!(self.due(cx)) else { return Poll::Ready(()) };
            ready!(self.timer.insert(Box::pin(sleep_until(due))).as_mut().poll(cx));
        }
    }

    /// The time until which this task must wait, if it must. Pending while others are before it.
    fn due(&mut self, cx: &Context) -> Poll<Option<Instant>> {
        let account = self.flow.account.lock();
        if !account.credit.is_zero() {
            return Poll::Ready(None);
        }
        let now = Instant::now();
        if let Some(until) = account.suspended_until.filter(|until| *until > now) {
            drop(account);
            self.leave();
            return Poll::Ready(Some(until));
        }
        let mut queue = self.flow.queue.lock();
        if !queue.shared(self.flow.owner()).credit.is_zero() {
            return Poll::Ready(None);
        }
        queue.tickets += 1;
        let mut ticket = self.ticket.unwrap_or((queue.virtual_now, queue.tickets));
        // The connection's other tasks may have run since this one took its ticket.
        if ticket.0 < account.finish {
            if self.ticket.take().and_then(|old| queue.waiting.remove(&old)).is_some() {
                queue.wake_first();
            }
            ticket.0 = account.finish;
        }
        let is_first = queue.waiting.first_key_value().is_none_or(|(first, _)| ticket <= *first);
        if is_first && queue.paid_until <= now + BURST {
            queue.virtual_now = queue.virtual_now.max(ticket.0);
            return Poll::Ready(None);
        }
        queue.waiting.insert(*self.ticket.insert(ticket), cx.waker().clone());
        if is_first { Poll::Ready(Some(queue.paid_until - BURST)) } else { Poll::Pending }
    }

    fn leave(&mut self) {
        self.timer = None;
        if let Some(ticket) = self.ticket.take() {
            let mut queue = self.flow.queue.lock();
            queue.waiting.remove(&ticket);
            queue.wake_first();
        }
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.leave();
    }
}

fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use futures::FutureExt;
    use tokio::task::{JoinSet, yield_now};

    use super::*;

    const STEP: Duration = Duration::from_millis(1);

    /// No two have a prefix in common.
    fn address(number: u8) -> Owner {
        Owner::Address([10, number, 0, 1].into())
    }

    fn spin() {
        let end = thread_time() + STEP;
        while thread_time() < end {}
    }

    /// Takes steps of one millisecond, and counts them, until the count reaches `limit`.
    async fn work(steps: Arc<AtomicU32>, limit: u32) {
        while steps.fetch_add(1, Relaxed) < limit {
            spin();
            yield_now().await;
        }
    }

    fn flood(
        scheduler: &Scheduler,
        owners: impl Iterator<Item = Owner>,
    ) -> (JoinSet<()>, Arc<AtomicU32>) {
        let steps = Arc::new(AtomicU32::new(0));
        let tasks = owners.map(|owner| scheduler.join(owner).run(work(steps.clone(), u32::MAX)));
        (Vec::from_iter(tasks).into_iter().collect(), steps)
    }

    #[tokio::test(start_paused = true)]
    async fn all_connections_together_stay_within_the_share() {
        let (_flood, steps) = flood(&Scheduler::new(0.25), (0..20).map(address));
        tokio::time::sleep(400 * STEP).await;
        assert!((20..=110).contains(&steps.load(Relaxed)), "{steps:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn an_address_gains_nothing_by_opening_more_connections() {
        let scheduler = Scheduler::new(0.5);
        let (_flood, steps) = flood(&scheduler, std::iter::repeat_n(address(1), 20));
        scheduler.join(address(2)).run(work(Arc::default(), 100)).await;
        assert!(steps.load(Relaxed) < 300, "{steps:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_with_credit_waits_for_no_number_of_addresses() {
        let scheduler = Scheduler::new(0.5);
        let (_flood, steps) = flood(&scheduler, (1..200).map(address));
        let payer = scheduler.join(address(0));
        payer.reward(MAX_CREDIT);
        payer.run(work(Arc::default(), 50)).await;
        assert!(steps.load(Relaxed) < 20, "{steps:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_payers_other_connections_share_its_credit() {
        let scheduler = Scheduler::new(0.5);
        let (_flood, steps) = flood(&scheduler, (1..200).map(address));
        scheduler.join(address(0)).reward(MAX_CREDIT);
        scheduler.join(address(0)).run(work(Arc::default(), 50)).await;
        assert!(steps.load(Relaxed) < 20, "{steps:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_payer_whose_credit_is_spent_is_not_starved_by_strangers() {
        let scheduler = Scheduler::new(0.5);
        let (_flood, steps) = flood(&scheduler, (1..200).map(address));
        let payer = scheduler.join(address(0));
        payer.reward(STEP);
        payer.run(work(Arc::default(), 50)).await;
        assert!(steps.load(Relaxed) < 600, "{steps:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn one_payment_does_not_buy_a_larger_share_for_ever() {
        let scheduler = Scheduler::new(0.5);
        scheduler.join(address(1)).reward(STEP);
        tokio::time::sleep(CUSTOMER_FOR).await;
        let (_flood, steps) = flood(&scheduler, [address(1)].into_iter());
        scheduler.join(address(0)).run(work(Arc::default(), 20)).await;
        assert!(steps.load(Relaxed) < 100, "{steps:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_stranger_is_not_starved_by_the_many_addresses_of_one_subnet() {
        let scheduler = Scheduler::new(0.5);
        let subnet = (1..200).map(|last| Owner::Address([11, 0, 0, last].into()));
        let (_flood, steps) = flood(&scheduler, subnet);
        scheduler.join(address(0)).run(work(Arc::default(), 50)).await;
        assert!(steps.load(Relaxed) < 800, "{steps:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_subnet_gains_nothing_by_using_a_new_address_for_each_step() {
        let (scheduler, steps) = (Scheduler::new(0.5), Arc::new(AtomicU32::new(0)));
        let reconnect = |_| {
            let (scheduler, steps) = (scheduler.clone(), steps.clone());
            async move {
                while let number @ ..2000 = steps.fetch_add(1, Relaxed) {
                    let address = [0x2001, 0xdb8, 0, number as u16, 0, 0, 0, 1].into();
                    scheduler.join(Owner::Address(address)).run(async { spin() }).await;
                }
            }
        };
        let _flood: JoinSet<()> = (0..100).map(reconnect).collect();
        scheduler.join(address(0)).run(work(Arc::default(), 50)).await;
        assert!(steps.load(Relaxed) < 800, "{steps:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn an_address_gains_nothing_by_reconnecting_for_each_step() {
        let (scheduler, steps) = (Scheduler::new(0.5), Arc::new(AtomicU32::new(0)));
        let reconnect = |last| {
            let (scheduler, steps) = (scheduler.clone(), steps.clone());
            async move {
                while steps.fetch_add(1, Relaxed) < 1000 {
                    scheduler.join(address(last)).run(async { spin() }).await;
                }
            }
        };
        let _flood: JoinSet<()> = (1..=3).map(reconnect).collect();
        scheduler.join(address(0)).run(work(Arc::default(), 50)).await;
        assert!(steps.load(Relaxed) < 500, "{steps:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_penalty_beyond_the_credit_suspends_the_connection() {
        let sender = Scheduler::new(0.5).join(address(0));
        sender.reward(3 * STEP);
        sender.penalize(2 * STEP);
        assert!(sender.clone().run(async {}).now_or_never().is_some());
        sender.penalize(100 * STEP);
        let began = Instant::now();
        sender.run(async {}).await;
        assert!(began.elapsed() >= 99 * STEP);
    }
}
