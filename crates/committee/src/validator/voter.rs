//! Feeds the signer from the sources, and its votes through the journal to the bulletin.
//!
//! Promises a vote on each source's newest checkpoint for as long as the source can be reached, and on
//! every handover that awaits one. Whatever becomes ready during a sync shares the next.
//! It never fetches checkpoints that it missed: consistency proofs bridge any distance.

use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    sync::Arc,
    time::{Duration, SystemTime},
};

use futures::{StreamExt, future::try_join_all};
use parking_lot::Mutex;
use tidewater_proof::{
    Checkpoint, ConsistencyProof, Encode, Epoch, Final, Genesis, Height, LedgerId,
};
use tidewater_wire::{Finalized, Source, Unanswered};
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout_at},
};

use super::{bulletin::Bulletin, diary::Diary, growth};
use crate::{Declined, Journal, JournalFile, Lineage, Roster, Sentry, Signer, read_roster};

/// How long a vote waits for those on other sources, to share their sync and their frame.
const LINGER: Duration = Duration::from_millis(4);
/// So long after its last checkpoint, a source's next is worth that wait.
const DUE: Range<Duration> = Duration::from_millis(25)..Duration::from_millis(150);
const RETRY: Duration = Duration::from_millis(50);
/// How soon a source is asked again whether a handover's certificate has reached it.
const HANDOVER_POLL: Duration = Duration::from_millis(200);

pub(super) struct Voter {
    /// Gone, and the key with it, once the validator has retired.
    signer: Mutex<Option<Signer>>,
    ready: Notify,
    /// When each source's stream last brought a checkpoint.
    heard: Mutex<BTreeMap<LedgerId, Instant>>,
    /// The greatest height by which each source was seen to have forked.
    forks: Mutex<BTreeMap<LedgerId, Height>>,
    pub votes: Bulletin,
    pub diary: Mutex<Diary>,
}

impl Voter {
    pub fn new(signer: Option<Signer>) -> Self {
        Self {
            signer: Mutex::new(signer),
            ready: Notify::new(),
            heard: Mutex::default(),
            forks: Mutex::default(),
            votes: Bulletin::new(),
            diary: Mutex::default(),
        }
    }

    /// Uses the signer, unless the validator has retired.
    pub fn with_signer<T>(&self, act: impl FnOnce(&mut Signer) -> Option<T>) -> Option<T> {
        self.signer.lock().as_mut().and_then(act)
    }

    pub fn with_roster<T>(&self, source: LedgerId, read: impl FnOnce(&Roster) -> T) -> Option<T> {
        self.with_signer(|signer| signer.roster(source).map(read))
    }

    pub fn forget_key(&self) {
        self.signer.lock().take();
    }

    /// Until it has signed beyond that height, the source's word does not stand in for a proof.
    pub fn on_fork(&self, (source, height): (LedgerId, Height)) {
        self.forks.lock().entry(source).and_modify(|it| *it = height.max(*it)).or_insert(height);
    }

    fn is_at_a_fork(&self, source: LedgerId) -> bool {
        let fork = self.forks.lock().get(&source).copied();
        self.newest(source) <= fork
    }

    /// Journals, signs and posts, until the disk fails.
    pub async fn publish(&self, mut journal: Journal<JournalFile>) -> io::Result<()> {
        loop {
            self.ready.notified().await;
            let Some(mut batch) = self.with_signer(Signer::take_batch) else { continue };
            let (mut withheld, deadline) = (None, Instant::now() + LINGER);
            while self.expects_more() && Instant::now() < deadline {
                withheld = Some(batch.sign_after(withheld));
                timeout_at(deadline, self.ready.notified()).await.ok();
                self.with_signer(|signer| signer.take_batch().map(|more| batch.extend(more)));
            }
            let batch = Arc::new(batch);
            let to_record = batch.clone();
            let syncing =
                tokio::task::spawn_blocking(move || (journal.record(&to_record), journal));
            let withheld = batch.sign_after(withheld);
            let durable;
            (durable, journal) = syncing.await?;
            let votes = withheld.release(durable?);
            self.votes.post(votes.iter().map(|vote| (&vote.checkpoint, vote.to_bytes())));
            let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
            for checkpoint in votes.iter().map(|vote| &vote.checkpoint) {
                self.diary.lock().note(checkpoint.source, checkpoint.height, now_ms);
            }
        }
    }

    /// Whether some source has been sending checkpoints, and its next is about due.
    fn expects_more(&self) -> bool {
        self.heard.lock().values().any(|heard| DUE.contains(&heard.elapsed()))
    }

    /// Whether `height` lies ahead on a source from which checkpoints keep coming by themselves.
    pub fn will_hear_of(&self, source: LedgerId, height: Height) -> bool {
        let is_live = self.heard.lock().get(&source).is_some_and(|at| at.elapsed() < DUE.end);
        is_live && self.newest(source) < Some(height)
    }

    /// Follows one source for ever. Calls `caught_up` whenever it has dealt with a checkpoint.
    pub async fn watch(
        &self,
        genesis: &Genesis,
        source: &dyn Source,
        mut sentry: Sentry,
        caught_up: impl Fn(Height),
    ) {
        let (reached, mut epochs) = watch::channel(Epoch(0));
        let voting = async {
            let mut checkpoints = growth::checkpoints(source).inspect(|item| sentry.see(item));
            let mut next = checkpoints.next().await;
            while let Some(Finalized { finality, growth, .. }) = next.take() {
                let proofs = genesis.ledger_ids().zip(growth.unwrap_or_default()).collect();
                let header = finality.header();
                self.heard.lock().insert(header.ledger, Instant::now());
                let signed =
                    self.with_signer(|it| it.newest(header.ledger).map(Checkpoint::position));
                let stale = Some(header.position()) < signed;
                if !stale && self.vote(source, &finality, proofs).await.is_err() {
                    let again = Finalized { finality, growth: None, excerpts: Vec::new() };
                    let newer = tokio::time::timeout(RETRY, checkpoints.next()).await;
                    next = newer.unwrap_or(Some(again));
                    continue;
                }
                let epoch = header.next_epoch();
                reached.send_if_modified(|known| std::mem::replace(known, epoch) != epoch);
                caught_up(header.height);
                next = checkpoints.next().await;
            }
        };
        let handing_over = async {
            while epochs.changed().await.is_ok() {
                let epoch = *epochs.borrow_and_update();
                let unsettled = |roster: &Roster| roster.settled() < epoch.max(roster.epoch());
                let mut pause = HANDOVER_POLL;
                while self.with_roster(source.ledger(), unsettled) == Some(true) {
                    self.read_handovers(source).await.ok();
                    sleep(pause).await;
                    pause = (2 * pause).min(10 * HANDOVER_POLL);
                }
            }
        };
        tokio::join!(voting, handing_over);
    }

    /// Votes on `block` if it may, fetching what that takes. An error means "try again".
    pub async fn vote(
        &self,
        source: &dyn Source,
        block: &Final,
        proofs: Vec<(LedgerId, ConsistencyProof)>,
    ) -> Result<(), Unanswered> {
        let mut outcome = self.pledge(source, block, proofs).await;
        if matches!(outcome, Ok(Err(Declined::UnknownCommittee(_) | Declined::HandoverFirst(_)))) {
            self.read_handovers(source).await?;
            outcome = self.pledge(source, block, Vec::new()).await;
        }
        match outcome? {
            Err(reason @ Declined::Conflict(_)) => {
                let (source, height) = (source.ledger().0, block.header().height.0);
                tracing::error!(source, height, %reason, "not signing: the source has forked");
                Ok(())
            }
            Ok(())
            | Err(
                Declined::NotACheckpoint(_)
                | Declined::NoSeat(_)
                | Declined::TooOld(_)
                | Declined::EraOver(_),
            ) => Ok(()),
            Err(reason) => Err(Unanswered::Unavailable(reason.to_string())),
        }
    }

    async fn read_handovers(&self, source: &dyn Source) -> Result<(), Unanswered> {
        let ledger = source.ledger();
        let Some(roster) = self.with_roster(ledger, Roster::clone) else { return Ok(()) };
        let roster = read_roster(roster, source).await?;
        let owed = self.with_signer(|signer| Some(signer.on_roster(roster)));
        for handover in owed.unwrap_or_default() {
            if self.votes.find(ledger, handover.header().height).is_none() {
                self.pledge(source, &handover, Vec::new()).await?.ok();
            }
        }
        Ok(())
    }

    /// Offers `block` to the signer, and once more with the proofs that it asks for.
    async fn pledge(
        &self,
        source: &dyn Source,
        block: &Final,
        mut proofs: Vec<(LedgerId, ConsistencyProof)>,
    ) -> Result<Result<(), Declined>, Unanswered> {
        let lanes = match self.offer(block, Lineage::Proven(&proofs)) {
            Err(Declined::Unproven(lanes)) => lanes,
            outcome => return Ok(outcome),
        };
        let fetches = lanes.into_iter().map(|(destination, old, new)| async move {
            Ok((destination, source.consistency(destination, old, new).await?))
        });
        match try_join_all(fetches).await {
            Ok(fetched) => proofs.extend(fetched),
            Err(Unanswered::Pruned) if !self.is_at_a_fork(source.ledger()) => {
                return Ok(self.offer(block, Lineage::Pruned));
            }
            Err(error) => return Err(error),
        }
        Ok(self.offer(block, Lineage::Proven(&proofs)))
    }

    fn offer(&self, block: &Final, lineage: Lineage) -> Result<(), Declined> {
        let outcome = self.with_signer(|signer| Some(signer.on_final(block, lineage)));
        outcome.unwrap_or(Err(Declined::NoSeat(block.header().epoch)))?;
        self.ready.notify_one();
        Ok(())
    }

    fn newest(&self, source: LedgerId) -> Option<Height> {
        self.with_signer(|signer| Some(signer.newest(source)?.height))
    }
}
