//! Where transactions and submissions come in from the world.
//!
//! Promises that nothing enters the pool from here unchecked, that what is already known costs no
//! cryptography, and that strangers share one thread for theirs, apart from the relayers who have
//! brought something true. Does not promise that what it takes will be in a block.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tidewater_books::{Transaction, TurnedAway};
use tidewater_proof::{Delivery, LedgerId, Refusal, Sequence, Submission};
use tidewater_wire::CpuShare;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

use crate::Replica;
use crate::candidate::Cached;
use crate::node::Node;
use crate::order::{MAX_LAG, pace};
use crate::outline::is_large;
use crate::pool::{Origin, Room};

/// So few signatures are checked sooner than another thread wakes.
const INLINE: usize = 24;
/// The longest that a delivery is left unchecked in the hope that a leader has it.
const DEFERRAL: Duration = Duration::from_millis(100);
/// What a connection waits after handing in something false.
const PENALTY: Duration = Duration::from_millis(100);

/// What a bad signature costs its connection: ten times what it costs to find.
const BAD_SIGNATURE_PENALTY: Duration = Duration::from_micros(500);

/// The processor time that a connection earns with items that enter the pool: about twice what they take.
pub(crate) fn credit(items: usize, bytes: usize) -> Duration {
    Duration::from_nanos(100_000 * items as u64 + 10 * bytes as u64)
}

/// Why a transaction was not taken.
#[derive(Debug)]
pub enum Declined {
    /// The pool is full.
    TryLater,
    /// It is not signed by the key that it names.
    BadSignature,
    /// The books would not have it. If it is only over a rate limit, they will later.
    TurnedAway(TurnedAway),
}

/// What became of a submission.
#[derive(Debug, PartialEq, Eq)]
pub enum Relayed {
    /// It waits for a block.
    Taken,
    /// It has been applied or is waiting, or it would change nothing.
    Redundant,
    /// It begins too far beyond the lane's cursor.
    NotYet {
        /// The first message that is missing.
        awaited: Sequence,
    },
    /// There is no room.
    TryLater,
    /// It is invalid, or untimely.
    Refused(Refusal),
}

/// One connection's record at the door.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Standing {
    /// It has brought nothing new yet.
    #[default]
    Stranger,
    /// It has brought something new and true, and nothing false.
    Proven,
    /// It has brought something false.
    Caught,
}

/// The threads that checking may take. A turn goes with its work, so hanging up frees none.
pub struct Turns {
    transactions: Arc<Semaphore>,
    proven: Arc<Semaphore>,
    strangers: Arc<Semaphore>,
    caught: Arc<Semaphore>,
    /// For evidence that freezes a lane if it is valid, and so cannot be replayed.
    freezing: Arc<Semaphore>,
    lanes: Vec<Semaphore>,
}

impl Turns {
    pub fn new(ledgers: usize) -> Self {
        let [transactions, proven, strangers, caught, freezing] =
            [4, 8, 1, 1, 1].map(Semaphore::new).map(Arc::new);
        let lanes = (0..ledgers).map(|_| Semaphore::new(1)).collect();
        Self { transactions, proven, strangers, caught, freezing, lanes }
    }

    /// Those who were caught queue for one turn, so a flooder slows them but shuts none out.
    async fn wait(
        &self,
        standing: Standing,
        submission: &Submission,
        freezes: bool,
    ) -> Option<OwnedSemaphorePermit> {
        // Evidence that is on record costs as much each time, and anybody can replay it.
        let is_evidence = matches!(submission, Submission::Evidence(_));
        let queue = match standing {
            Standing::Proven if !is_evidence => &self.proven,
            Standing::Proven | Standing::Stranger if freezes => &self.freezing,
            Standing::Proven | Standing::Stranger => &self.strangers,
            Standing::Caught => &self.caught,
        };
        queue.clone().acquire_owned().await.ok()
    }
}

impl Replica {
    /// Waits for as long as costs a transaction nothing, so that more can be checked together.
    pub(crate) async fn wait_for_company(&self) {
        let tip_ms = self.node.executed.borrow().time_ms;
        let pause_ms =
            pace::door_pause_ms(self.node.charter.checkpoint_ms, tip_ms, self.node.time_ms());
        if pause_ms > 0 {
            self.node.workers.sleep(Duration::from_millis(pause_ms)).await;
        }
    }

    /// Takes transactions for a coming block, and returns the positions of those that it declines.
    pub async fn submit(&self, transactions: Vec<Transaction>) -> Vec<(usize, Declined)> {
        self.submit_from(&CpuShare::default(), transactions).await
    }

    /// The same, at the expense of the connection that has this share of the processor.
    pub(crate) async fn submit_from(
        &self,
        cpu: &CpuShare,
        transactions: Vec<Transaction>,
    ) -> Vec<(usize, Declined)> {
        let (mut declined, clock_ms) = (Vec::new(), self.node.workers.now().as_millis() as u64);
        let (positions, admitted) = {
            let books = self.node.books.read();
            let (room, fit) = {
                let pool = &self.node.pool.lock().transactions;
                let fit = transactions.iter().map(|it| pool.has_room_for(Origin::Client, it));
                (pool.room(Origin::Client), Vec::from_iter(fit))
            };
            let within_rates = {
                let mut pool = self.node.pool.lock();
                let limiter = pool.rates.admission(clock_ms);
                Vec::from_iter(transactions.iter().map(|it| limiter.check(it)))
            };
            let (mut positions, mut admitted) = (Vec::new(), Vec::new());
            for (position, transaction) in transactions.into_iter().enumerate() {
                match books.admits(&transaction).and_then(|()| Ok(within_rates[position]?)) {
                    Err(reason) => declined.push((position, Declined::TurnedAway(reason))),
                    Ok(()) if admitted.len() >= room || !fit[position] => {
                        declined.push((position, Declined::TryLater))
                    }
                    Ok(()) => {
                        positions.push(position);
                        admitted.push(transaction);
                    }
                }
            }
            (positions, admitted)
        };
        let (network, is_few) = (self.node.genesis().network, admitted.len() <= INLINE);
        let verify = move || (Transaction::verify_batch(network, &admitted), admitted);
        let (verdicts, admitted) = if is_few {
            verify()
        } else {
            let turn = self.turns.transactions.clone().acquire_owned().await;
            let cpu = cpu.clone();
            self.node.workers.run(move || (cpu.measure(verify), turn).0).await
        };
        let (mut taken, now_ms) = (Vec::new(), self.node.time_ms());
        let mut pool = self.node.pool.lock();
        let (count, bytes) = (pool.transactions.len(), pool.transactions.bytes());
        for ((position, transaction), is_signed) in
            positions.into_iter().zip(admitted).zip(verdicts)
        {
            if !is_signed {
                declined.push((position, Declined::BadSignature));
            } else if !pool.transactions.contains(&transaction.id())
                && let Err(over) = pool.rates.admission(clock_ms).admit(&transaction)
            {
                declined.push((position, Declined::TurnedAway(over.into())));
            } else if pool.transactions.insert(transaction.clone(), Origin::Client, None, now_ms) {
                taken.push(transaction);
            } else {
                declined.push((position, Declined::TryLater));
            }
        }
        cpu.reward(credit(pool.transactions.len() - count, pool.transactions.bytes() - bytes));
        let bad = declined.iter().filter(|(_, why)| matches!(why, Declined::BadSignature));
        cpu.penalize(BAD_SIGNATURE_PENALTY * bad.count() as u32);
        for (_, why) in &declined {
            if let Declined::TurnedAway(TurnedAway::OverLimit(over)) = why {
                self.rate_limited.count(&over.limit);
            }
        }
        if !taken.is_empty() {
            let _ = self.gossip.try_send(taken);
            self.node.fed.notify_one();
        }
        declined
    }

    /// Takes a submission for a coming block. `standing` belongs to the connection that brought it.
    pub async fn relay(&self, submission: Submission, standing: &mut Standing) -> Relayed {
        let witness = &self.node.certificates.witness;
        let suspects = submission.certificate().and_then(|it| witness.suspects(&it.checkpoint));
        if let (Some(known), None) = (self.look_up(&submission), &suspects) {
            return known;
        }
        let lane = match (*standing, &submission, &suspects) {
            (Standing::Proven, Submission::Delivery(it), None) if !is_large(it) => {
                self.queue(it).await
            }
            _ => None,
        };
        if let (Some(known), None) = (self.look_up(&submission), &suspects) {
            return known;
        }
        let freezes = matches!(&submission, Submission::Evidence(it)
            if self.node.books.read().trust().would_freeze_if_valid(it));
        let turn = self.turns.wait(*standing, &submission, freezes).await.map(Arc::new);
        // Their turn lasts through the penalty, so however many they are, they cost few checks.
        let _lasting = (*standing == Standing::Caught).then(|| turn.clone());
        let replica = self.clone();
        let outcome = self.node.workers.run(move || {
            let _turn = turn;
            // However stale or untimely its cargo, a certificate that contradicts another is checked.
            if let Some((certificate, committee)) = submission.certificate().zip(suspects) {
                replica.node.certificates.verify(certificate, &committee)?;
            }
            let known = replica.look_up(&submission);
            known.map_or_else(|| take(&replica.node, submission), Ok)
        });
        let outcome = outcome.await.unwrap_or_else(Relayed::Refused);
        drop(lane);
        match &outcome {
            Relayed::Taken => {
                self.node.stirred.notify_one();
                if *standing == Standing::Stranger {
                    *standing = Standing::Proven;
                }
            }
            Relayed::Refused(refusal) if !refusal.is_untimely() => {
                self.refused.count(refusal);
                *standing = Standing::Caught;
                self.node.workers.sleep(PENALTY).await;
            }
            _ => {}
        }
        outcome
    }

    /// Honest relayers bring the same few messages at the same moment, each under a certificate of
    /// its own making. They wait until the messages are needed, and then go one at a time, so that
    /// all but the first cost nothing.
    async fn queue(&self, delivery: &Delivery) -> Option<SemaphorePermit<'_>> {
        let mut outlook = self.node.outlook.subscribe();
        let needed = async {
            while self.look_for_room(delivery).is_none()
                && !outlook.borrow_and_update().needs(delivery)
                && outlook.changed().await.is_ok()
            {}
        };
        tokio::select! {
            biased;
            () = needed => {}
            () = self.node.workers.sleep(DEFERRAL) => {}
        }
        self.turns.lanes.get(delivery.lane().source.index())?.acquire().await.ok()
    }

    /// Whether this replica knows where its lanes stand: it has caught up, or waits with its peers
    /// for a ledger that stands still.
    pub fn knows_its_lanes(&self) -> bool {
        self.node.tip.borrow().is_some() || self.node.progress.lock().is_ledger_still
    }

    /// Whether the ledger has gone on without this replica, whose grants would then be of messages
    /// that are long applied.
    pub fn is_lagging(&self) -> bool {
        let executed = self.node.executed.borrow().height;
        self.node
            .peers
            .vouched(|status| status.sealed)
            .is_some_and(|it| it.0 > executed.0 + MAX_LAG)
    }

    /// Which messages a relayer that can prove `size` of them from `source` should bring next.
    pub fn claim(&self, source: LedgerId, size: u64) -> Option<Range<Sequence>> {
        self.node.pool.lock().lane(source)?.claim(self.node.workers.now(), Sequence(size))
    }

    /// The outcome, if it can be told without any cryptography.
    fn look_up(&self, submission: &Submission) -> Option<Relayed> {
        match submission {
            Submission::Delivery(delivery) => self.look_for_room(delivery),
            _ => self.node.pool.lock().holds_twin_of(submission).then_some(Relayed::Taken),
        }
    }

    fn look_for_room(&self, delivery: &Delivery) -> Option<Relayed> {
        let found = delivery.lane();
        let is_ours = found.destination == self.node.ledger && found.source != self.node.ledger;
        match self.node.pool.lock().lane(found.source).filter(|_| is_ours) {
            Some(lane) => {
                let room = Some(lane.room(&delivery.range())).filter(|room| *room != Room::Wanted);
                room.map(|room| outcome(room, found.source))
            }
            None => Some(Relayed::Refused(Refusal::WrongLane { found })),
        }
    }
}

fn outcome(room: Room, source: LedgerId) -> Relayed {
    match room {
        Room::Wanted => Relayed::Taken,
        Room::AlreadyApplied | Room::AlreadyHeld => Relayed::Redundant,
        Room::Paused => Relayed::Refused(Refusal::Paused { ledger: source }),
        Room::NotYet { awaited } => Relayed::NotYet { awaited },
    }
}

fn take(node: &Node, submission: Submission) -> Result<Relayed, Refusal> {
    // The next block's time is the later of the two.
    submission.check_time(node.genesis(), node.time_ms().max(node.executed.borrow().time_ms))?;
    if let Submission::Delivery(delivery) = submission {
        return take_delivery(node, delivery);
    }
    let is_wanted = if let Submission::LimitOrder(order) = &submission {
        let limits = node.books.read().limits().clone();
        limits.check_order(order, node.genesis())?
    } else {
        let trust = node.books.read().trust().clone();
        trust.wants(&submission, &mut Cached(&node.certificates))?
    };
    Ok(match is_wanted {
        false => Relayed::Redundant,
        true if node.pool.lock().hold(submission) => Relayed::Taken,
        true => Relayed::TryLater,
    })
}

fn take_delivery(node: &Node, delivery: Delivery) -> Result<Relayed, Refusal> {
    let committee = node.committee_for(&delivery.certificate.checkpoint)?;
    // First, since a false certificate could demand the hashing of millions of empty messages.
    let certified = node.certificates.verify(&delivery.certificate, &committee)?;
    let proven = delivery.prove()?;
    let found = proven.delivery().lane();
    // Whether it continues what was applied costs no hashing of messages if it begins at the cursor.
    // For any other delivery, execution decides.
    node.ask_light_client(found.source, |client| match client.cursor() == proven.run().first() {
        true => client.check(&proven, &certified),
        false => Ok(()),
    })?;
    let mut pool = node.pool.lock();
    Ok(outcome(
        pool.lane(found.source).ok_or(Refusal::WrongLane { found })?.hold(proven),
        found.source,
    ))
}

/// Passes our submissions on to a leader whose block was empty.
pub fn forward_left_out(node: &Node, block: &tidewater_books::Block) {
    let leader = *node.leader.borrow();
    if leader == node.peers.me() || !block.items.is_empty() {
        return;
    }
    let encode = |item: tidewater_books::Item| match item {
        tidewater_books::Item::Submission(it) => Some(tidewater_proof::Encode::to_bytes(&*it)),
        tidewater_books::Item::Transaction(_) => None,
    };
    let items = node.pool.lock().select_submissions(&[]);
    if !items.is_empty() {
        let submissions = items.into_iter().filter_map(encode).collect();
        node.peers.send([leader], &crate::frame::Frame::Submissions(submissions));
    }
}

/// Checks and takes what a peer forwarded, as if a relayer had brought it.
pub fn on_forwarded(node: &Node, submissions: Vec<bytes::Bytes>) {
    let submissions = submissions.into_iter().take(crate::pool::limit::SUBMISSIONS);
    for submission in submissions.map_while(|it| tidewater_proof::Decode::from_bytes(it).ok()) {
        if take(node, submission).is_ok() {
            node.stirred.notify_one();
        }
    }
}
