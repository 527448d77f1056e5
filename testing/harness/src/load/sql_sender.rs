//! Sends transactions to one database, alone or in pipelines, and repeats each with the same idempotency
//! keys until it is confirmed or found invalid.
//!
//! A pipeline's transactions commit without waiting for the disk, and no result counts until the
//! `tidewater.flush()` after them has succeeded on the same connection.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::{Notify, oneshot},
    task::JoinSet,
    time::sleep,
};

use super::{
    State,
    database_pool::{DatabasePool, RETRY_INTERVAL},
};
use crate::{
    database::{Call, CallError},
    record::TransactionOutcome,
};

/// How long transactions are gathered for one pipeline, and the most that it takes.
const GATHERING: Duration = Duration::from_millis(4);
const MAX_PIPELINE: usize = 32;

/// The ids of a transaction's sends, or why it has none.
type Sent = Result<Vec<i64>, TransactionOutcome>;

/// A transaction that has no definite answer yet.
struct Pending {
    call: Arc<Call>,
    gives_up: bool,
    has_left: bool,
    answer: oneshot::Sender<Sent>,
}

pub(super) struct SqlSender {
    pub(super) pool: DatabasePool,
    state: Arc<Mutex<State>>,
    /// The transactions that wait for a pipeline.
    waiting: Mutex<VecDeque<Pending>>,
    queued: Notify,
}

impl SqlSender {
    pub(super) fn new(pool: DatabasePool, state: Arc<Mutex<State>>) -> Self {
        Self { pool, state, waiting: Mutex::default(), queued: Notify::new() }
    }

    /// Returns once the transaction is confirmed, invalid or given up.
    pub(super) async fn send(&self, call: Arc<Call>, gives_up: bool, is_pipelined: bool) -> Sent {
        let (answer, answered) = oneshot::channel();
        let pending = Pending { call, gives_up, has_left: false, answer };
        if is_pipelined {
            self.waiting.lock().push_back(pending);
            self.queued.notify_one();
        } else {
            let _slot = self.pool.slot().await.ok_or(TransactionOutcome::NotSent)?;
            // Boxed, so that a transaction that waits for a slot stays small.
            Box::pin(self.repeat(vec![pending], false)).await;
        }
        answered.await.unwrap_or(Err(TransactionOutcome::NotSent))
    }

    /// Sends the waiting transactions in pipelines, until it is dropped.
    pub(super) async fn run_pipelines(self: Arc<Self>) {
        let mut pipelines = JoinSet::new();
        loop {
            self.queued.notified().await;
            while !self.waiting.lock().is_empty() {
                // While every connection is in use, the pipelines grow.
                let Some(slot) = self.pool.slot().await else { return };
                let (pipeline, this) = (self.take_pipeline(), self.clone());
                pipelines.spawn(async move {
                    this.repeat(pipeline, true).await;
                    drop(slot);
                });
                while pipelines.try_join_next().is_some() {}
            }
            sleep(GATHERING).await;
        }
    }

    fn take_pipeline(&self) -> Vec<Pending> {
        let mut waiting = self.waiting.lock();
        let count = waiting.len().min(MAX_PIPELINE);
        waiting.drain(..count).collect()
    }

    /// Sends `pending` on one connection until each has its answer. The caller holds a slot of the pool.
    async fn repeat(&self, mut pending: Vec<Pending>, is_pipelined: bool) {
        let mut has_failed = false;
        while !pending.is_empty() {
            // After a failure one transaction goes first, so that a shut gate refuses no whole pipeline.
            let later = pending.split_off(if has_failed { 1 } else { pending.len() });
            let mut results = self.attempt(&mut pending, is_pipelined).await.into_iter();
            let mut failed = Vec::new();
            for transaction in pending {
                match results.next() {
                    Some(Ok(ids)) => _ = transaction.answer.send(Ok(ids)),
                    Some(Err(error)) if error.is_invalid => {
                        _ = transaction.answer.send(Err(TransactionOutcome::TurnedAway));
                    }
                    error => {
                        tracing::debug!("a transaction is not confirmed: {error:?}");
                        failed.push(transaction);
                    }
                }
            }
            has_failed = !failed.is_empty();
            for dropped in failed.extract_if(.., |it| it.gives_up || self.pool.is_closed()) {
                _ = dropped.answer.send(Err(TransactionOutcome::GivenUp));
            }
            failed.extend(later);
            pending = failed;
            if has_failed && !pending.is_empty() {
                sleep(RETRY_INTERVAL).await;
            }
        }
    }

    /// Returns a result for each transaction, or none if the connection or the flush has failed.
    async fn attempt(
        &self,
        pending: &mut [Pending],
        is_pipelined: bool,
    ) -> Vec<Result<Vec<i64>, CallError>> {
        let Ok(mut connection) = self.pool.take().await else { return Vec::new() };
        let repeats = pending.iter().filter(|it| it.has_left).count();
        if repeats > 0 {
            self.state.lock().progress.resent += repeats as u64;
        }
        pending.iter_mut().for_each(|it| it.has_left = true);
        let calls = Vec::from_iter(pending.iter().map(|it| &*it.call));
        let results = connection.pay_each(&calls, is_pipelined).await;
        self.pool.put_back(connection);
        results.inspect_err(|it| tracing::debug!("a pipeline failed: {it}")).unwrap_or_default()
    }
}
