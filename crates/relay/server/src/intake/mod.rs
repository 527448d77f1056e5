//! Admission control for submissions: who may use the threads that verify them, and when.
//!
//! Nothing enters the pool unverified, and what the pool already has costs no cryptography. All
//! relayers without a good reputation share one thread, so they cannot delay those that have one.

mod check;

use std::sync::Arc;

use tidewater_net::CpuShare;
use tidewater_protocol::{Delivery, JointConfirmation, Submission};
use tokio::sync::{OwnedRwLockWriteGuard, OwnedSemaphorePermit, RwLock, Semaphore};

use crate::ledger::LiveState;
use crate::pool::limits::is_large;
use crate::runtime::Runtime;
use crate::timing::INVALID_SUBMISSION_PENALTY;
pub use check::SubmitResult;
use check::{known_result, verify_and_insert};

/// What a relayer's submissions so far say about it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Reputation {
    /// The relayer has submitted nothing new yet.
    #[default]
    Unknown,
    /// The relayer has submitted something new and valid, and nothing invalid.
    Good,
    /// The relayer has submitted something invalid.
    Penalized,
}

/// Verifies submissions, and adds the valid ones to a ledger's pool.
///
/// Semaphores limit concurrent checks, one for each class of work. The permit moves into the worker,
/// so a relayer that disconnects does not release it early.
#[derive(Clone)]
pub struct Intake {
    live: Arc<Semaphore>,
    /// The permits for large deliveries, so that a backlog delays no live lane.
    bulk: Arc<Semaphore>,
    unknown: Arc<Semaphore>,
    penalized: Arc<Semaphore>,
    /// The permit for evidence that freezes a lane if it is valid, and so cannot be replayed.
    freezing: Arc<Semaphore>,
    /// Write-locked during the check of the first of several bundles that arrive together.
    first_bundle: Arc<RwLock<()>>,
    /// The share that pays for the checks. A caller waits for it before it takes a permit.
    cpu: CpuShare,
}

impl Default for Intake {
    fn default() -> Self {
        let permits = |count| Arc::new(Semaphore::new(count));
        Self {
            live: permits(8),
            bulk: permits(8),
            unknown: permits(1),
            penalized: permits(1),
            freezing: permits(1),
            first_bundle: Arc::default(),
            cpu: CpuShare::default(),
        }
    }
}

impl Intake {
    /// Creates the intake for unauthenticated clients, in which a good reputation earns no more permits.
    pub(crate) fn for_public() -> Self {
        let intake = Self::default();
        let [live, bulk, freezing] = [(); 3].map(|()| intake.unknown.clone());
        Self { live, bulk, freezing, ..intake }
    }

    /// Returns a handle on the same permits, whose checks are charged to `cpu`.
    pub(crate) fn charged_to(&self, cpu: CpuShare) -> Self {
        Self { cpu, ..self.clone() }
    }

    /// Handles one submission, and updates the `reputation` of the relayer that sent it.
    pub async fn submit(
        &self,
        ledger: &impl LiveState,
        submission: Submission,
        reputation: &mut Reputation,
    ) -> SubmitResult {
        self.submit_in(None, ledger, submission, reputation).await
    }

    /// Like [`Self::submit`], for a caller that holds its address's `place`. That is given up when the
    /// check ends, so nobody else at the address serves the caller's penalty.
    pub async fn submit_in(
        &self,
        place: Option<OwnedSemaphorePermit>,
        ledger: &impl LiveState,
        submission: Submission,
        reputation: &mut Reputation,
    ) -> SubmitResult {
        if let Some(result) = known_result(ledger, &submission) {
            return result;
        }
        // The pool keeps the best confirmation of each lane. A part must be valid by itself to take that place.
        let parts = match submission {
            Submission::JointConfirmation(it) if it.sent.is_some() || it.received.is_some() => {
                let parts = it.split(ledger.id()).map(Submission::Confirmation);
                let closing = it.log.is_some().then(|| JointConfirmation {
                    sent: None,
                    received: None,
                    ..it.clone()
                });
                parts.chain(closing.map(Submission::JointConfirmation)).collect()
            }
            other => vec![other],
        };
        let results = self.verify(ledger, reputation, parts, None, place).await;
        results
            .into_iter()
            .min_by_key(|it| *it != SubmitResult::Accepted)
            .unwrap_or(SubmitResult::TryLater)
    }

    /// Handles one round's deliveries, which enter the pool together. Returns how many were new.
    pub async fn submit_bundle(
        &self,
        ledger: &impl LiveState,
        bundle: Vec<Delivery>,
        reputation: &mut Reputation,
    ) -> usize {
        self.submit_bundle_in(None, ledger, bundle, reputation).await
    }

    /// Like [`Self::submit_bundle`], with a `place` as in [`Self::submit_in`].
    pub async fn submit_bundle_in(
        &self,
        place: Option<OwnedSemaphorePermit>,
        ledger: &impl LiveState,
        bundle: Vec<Delivery>,
        reputation: &mut Reputation,
    ) -> usize {
        let mut bundle = Vec::from_iter(bundle.into_iter().map(Submission::Delivery));
        let is_new = |it: &Submission| known_result(ledger, it).is_none();
        bundle.retain(is_new);
        // Honest relayers send the same messages at the same moment, each under its own certificates.
        // All but the first wait for that one check, and then usually have nothing left to verify.
        let mut first = None;
        if *reputation == Reputation::Good && !bundle.is_empty() {
            first = self.first_bundle.clone().try_write_owned().ok();
            if first.is_none() {
                drop(self.first_bundle.read().await);
                bundle.retain(is_new);
            }
        }
        if bundle.is_empty() {
            return 0;
        }
        let results = self.verify(ledger, reputation, bundle, first, place).await;
        results.iter().filter(|result| **result == SubmitResult::Accepted).count()
    }

    /// Waits for a permit, verifies the submissions on a worker, and updates the reputation.
    async fn verify(
        &self,
        ledger: &impl LiveState,
        reputation: &mut Reputation,
        submissions: Vec<Submission>,
        first_bundle: Option<OwnedRwLockWriteGuard<()>>,
        place: Option<OwnedSemaphorePermit>,
    ) -> Vec<SubmitResult> {
        self.cpu.ready().await;
        let permits = self.permits_for(ledger, *reputation, &submissions).clone();
        let permit = Arc::new(permits.acquire_owned().await);
        // Penalized relayers keep their one permit during the penalty, so together they cost few checks.
        let _kept = (*reputation == Reputation::Penalized).then(|| permit.clone());
        let (handle, cpu) = (ledger.clone(), self.cpu.clone());
        let work = move || {
            let _guards = (permit, first_bundle, place);
            cpu.measure(|| verify_and_insert(&handle, submissions))
        };
        let results = ledger.runtime().run_blocking(work).await;
        match results.last() {
            Some(SubmitResult::Invalid(error)) if !error.is_transient() => {
                ledger.on_invalid_submission(error);
                *reputation = Reputation::Penalized;
                ledger.runtime().sleep(INVALID_SUBMISSION_PENALTY).await;
            }
            _ if *reputation == Reputation::Unknown
                && results.contains(&SubmitResult::Accepted) =>
            {
                *reputation = Reputation::Good;
            }
            _ => {}
        }
        results
    }

    fn permits_for(
        &self,
        ledger: &impl LiveState,
        reputation: Reputation,
        submissions: &[Submission],
    ) -> &Arc<Semaphore> {
        match (reputation, submissions) {
            (Reputation::Penalized, _) => &self.penalized,
            (_, [Submission::Evidence(it)])
                if ledger.with_host(|host| host.relay_state().would_freeze_if_valid(it)) =>
            {
                &self.freezing
            }
            // Anybody can replay recorded evidence, and each replay costs a full check.
            (Reputation::Unknown, _)
            | (_, [Submission::Evidence(_) | Submission::WithRevisions(_)]) => &self.unknown,
            (_, [Submission::Delivery(it)]) if is_large(it) => &self.bulk,
            _ => &self.live,
        }
    }
}
