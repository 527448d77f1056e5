//! Delivers one lane. Each round reads the gateway's cursor, gets an aggregate certificate of the
//! source's newest checkpoint, sends one transaction, and waits until that is mined. A certificate that
//! is ahead of the chain's time is kept until it is due, since a busy source's newest never would be.
//!
//! An idle lane makes no request. While the chain is halted, the lane's messages wait on their source.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, try_join};
use tidewater_aggregator::{CommitteeHistory, request_aggregate_of};
use tidewater_connector::{LedgerError, Source};
use tidewater_evm::abi::{Gateway, LightClient};
use tidewater_evm::{Block, Error as ChainError, SolCall, Transaction, calls};
use tidewater_net::Channel;
use tidewater_protocol::{
    Certificate, Committee, Delivery, Header, LaneState, Sequence, VerifiedHeader, VerifyError,
};
use tokio::sync::watch;
use tokio::time::sleep;

use super::batch::{Allowance, Caution};
use super::context::Context;
use super::turns::Turns;

const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// The longest that a delivery waits for the chain's time to reach its checkpoint's.
const MAX_CLOCK_WAIT_S: u64 = 60;
/// A shorter wait is only that for the chain's next block.
const MIN_CLOCK_WAIT_S: u64 = 15;

#[derive(Debug, thiserror::Error)]
enum RoundError {
    #[error(transparent)]
    Chain(#[from] ChainError),
    #[error(transparent)]
    Source(#[from] LedgerError),
    #[error(transparent)]
    Invalid(#[from] VerifyError),
    #[error("the source's time is more than a minute ahead of the chain's")]
    TimeAhead,
}

pub(super) struct LaneCourier {
    context: Arc<Context>,
    source: Arc<dyn Source>,
    turns: Turns,
    history: CommitteeHistory,
    /// The last committee that certified a delivery, and the channels to its members.
    committee: Option<(Committee, Arc<[Channel]>)>,
    /// The gateway's cursor at the last final block that was read.
    final_cursor: u64,
    /// Whether the last delivery reverted. The next ones are then simulated first, to waste no gas.
    has_reverted: bool,
    caution: Caution,
    /// A checkpoint that was ahead of the chain's time, with its certificate.
    early: Option<(Header, Certificate)>,
}

impl LaneCourier {
    /// Delivers from `source` whenever the lane `is_open` on the sealers' host.
    pub async fn run(
        context: Arc<Context>,
        source: Arc<dyn Source>,
        is_open: watch::Receiver<bool>,
        turns: Turns,
    ) {
        let newest = watch::Sender::new(None);
        let follow = follow_while_open(source.clone(), is_open.clone(), &newest);
        let history =
            CommitteeHistory::new(context.committees.get().genesis().clone(), source.ledger());
        let lane = Self {
            context,
            source,
            turns,
            history,
            committee: None,
            final_cursor: 0,
            has_reverted: false,
            caution: Caution::NONE,
            early: None,
        };
        tokio::select! {
            _ = follow => {}
            _ = lane.deliver(newest.subscribe(), is_open) => {}
        }
    }

    async fn deliver(
        mut self,
        mut newest: watch::Receiver<Option<VerifiedHeader>>,
        mut is_open: watch::Receiver<bool>,
    ) -> Option<()> {
        let (source, ledger, mut reported) = (self.source.ledger(), self.context.ledger, None);
        loop {
            if !*is_open.borrow() {
                self.context.set_waiting(source, false);
            }
            is_open.wait_for(|is_open| *is_open).await.ok()?;
            let cursor = self.final_cursor;
            let has_news = |it: &VerifiedHeader| it.header().lane_head(ledger).size > cursor;
            let era = self.history.era();
            // An adoption of a new era may move the cursor back.
            let is_of_interest = |it: &VerifiedHeader| has_news(it) || it.header().era > era;
            let header = newest
                .wait_for(|it| it.as_ref().is_some_and(is_of_interest))
                .await
                .ok()?
                .clone()?;
            let problem = self.round(header.header()).await.err().map(|it| it.to_string());
            if let Some(error) = &problem {
                if problem != reported {
                    tracing::warn!(%source, error, "cannot deliver; trying again");
                }
                self.context.set_waiting(source, false);
                sleep(RETRY_INTERVAL).await;
            }
            reported = problem;
        }
    }

    /// Makes one delivery under the early checkpoint or the `newest`, or else waits for one block.
    async fn round(&mut self, newest: &Header) -> Result<(), RoundError> {
        let context = self.context.clone();
        let (node, lane_of) = (&context.node, || Gateway::laneOfCall::new((newest.ledger.0,)));
        let (block, last_final) = try_join!(node.latest_block(), node.final_block())?;
        let (lane, final_lane) = try_join!(
            node.view(context.gateway, lane_of()),
            node.view_at(Some(last_final.number), context.gateway, lane_of()),
        )?;
        self.early.take_if(|(it, _)| {
            it.lane_head(context.ledger).size <= lane.cursor
                || it.era != newest.era
                || (it.era.0, it.epoch.0) != (lane.epoch.era, lane.epoch.epoch)
        });
        let header = &self.early.as_ref().map_or(newest, |(it, _)| it).clone();
        let size = header.lane_head(context.ledger).size;
        self.final_cursor = final_lane.cursor.min(lane.cursor);
        // The sealers follow the source's handovers, and install its committees.
        let takes_header = lane.exists
            && !(lane.isPaused || lane.isStopped || lane.state == LaneState::Closed as u8)
            && (lane.epoch.era, lane.epoch.epoch) == (header.era.0, header.epoch.0);
        let committee = if takes_header { self.committee_of(header).await? } else { None };
        let due = committee.filter(|_| self.turns.is_due(block.number, size, lane.cursor));
        context.set_waiting(header.ledger, due.is_some());
        match due {
            Some(committee) => self.send(header, &committee, &lane, block).await,
            None if size <= self.final_cursor && header.era == self.history.era() => Ok(()),
            None => {
                node.block_after(block.number).await;
                Ok(())
            }
        }
    }

    /// The committee that `header` names and the channels to it, once the light client has its keys.
    async fn committee_of(
        &mut self,
        header: &Header,
    ) -> Result<Option<(Committee, Arc<[Channel]>)>, RoundError> {
        let is_known = self.committee.as_ref().is_some_and(|it| it.0.digest() == header.committee);
        if is_known && self.history.era() == header.era {
            return Ok(self.committee.clone());
        }
        let Context { node, gateway, committees, .. } = &*self.context;
        self.history = committees.read_committees(self.history.clone(), &*self.source).await?;
        let members = self.history.validators(header.epoch);
        let committee = self.history.committee(header.epoch).filter(|_| !members.is_empty());
        let unknown =
            || LedgerError::Unavailable("its committee is not on this node's chain".into());
        let committee = committee.ok_or_else(unknown)?.clone();
        let client = node.view(*gateway, Gateway::lightClientCall {}).await?;
        let is_installed = LightClient::isInstalledCall::new((header.committee.0.into(),));
        let channels = self.context.channels_to(committee.digest(), &members);
        self.committee = node.view(client, is_installed).await?.then_some((committee, channels));
        Ok(self.committee.clone())
    }

    async fn send(
        &mut self,
        header: &Header,
        (committee, validators): &(Committee, Arc<[Channel]>),
        lane: &Gateway::Lane,
        mut block: Block,
    ) -> Result<(), RoundError> {
        let context @ Context { ledger, node, .. } = &*self.context.clone();
        let earliest_s = header.time_ms.saturating_sub(lane.maxClockSkewMs).div_ceil(1000);
        let (genesis, head) =
            (context.committees.get().genesis().clone(), header.lane_head(*ledger));
        // It is put back only while it is of use, so that any failure leads to the newest checkpoint.
        let early = self.early.take().map(|(_, certificate)| certificate);
        let was_early = early.is_some();
        let certify = async {
            let Some(certificate) = early else {
                let certified = request_aggregate_of(&genesis, header, committee, validators);
                return Ok(certified.await?.certificate().clone());
            };
            Ok::<_, LedgerError>(certificate)
        };
        if earliest_s > block.timestamp + MAX_CLOCK_WAIT_S {
            self.early = Some((header.clone(), certify.await?));
            return Err(RoundError::TimeAhead);
        }
        let (first, max_bytes) = (Sequence(lane.cursor), node.file().max_transaction_bytes);
        let (certificate, batch) = try_join!(
            certify,
            self.source.read(*ledger, first..Sequence(head.size), head, max_bytes),
        )?;
        // After a wait, the rest of its messages must not wait again under a newer checkpoint.
        let has_waited = was_early || earliest_s > block.timestamp + MIN_CLOCK_WAIT_S;
        let kept = has_waited.then(|| (header.clone(), certificate.clone()));
        let waiting_lanes = context.set_waiting(header.ledger, true);
        let allowance = Allowance::new(node.file(), block.gas_limit, waiting_lanes);
        let bodies = batch.messages.iter().map(|(_, body)| body);
        let (count, gas) = allowance.fit(bodies.take(self.caution.most_messages()));
        let whole = Delivery { certificate, batch }.prove()?;
        let part = whole.part(first..Sequence(first.0 + count));
        let transaction =
            calls::deliver(context.gateway, part.as_ref().unwrap_or(whole.delivery()), gas)?;

        // The next block is at least a second later, unless the chain makes several in each.
        let lead_s = u64::from(!self.has_reverted && self.caution != Caution::Estimated);
        while block.timestamp + lead_s < earliest_s {
            node.block_after(block.number).await;
            block = node.latest_block().await?;
        }
        let executed = self.execute(transaction).await;
        self.early = kept.filter(|_| executed.is_ok());
        self.caution = match &executed {
            Ok(()) => self.caution.after_success(),
            Err(
                ChainError::Refused { .. } | ChainError::NoGas(_) | ChainError::Cancelled { .. },
            ) => self.caution.after_refusal_of(count),
            Err(_) if self.caution == Caution::Estimated => Caution::AtMost(1),
            Err(_) => self.caution,
        };
        tracing::debug!(source = %header.ledger, %first, count, gas, "a delivery has ended");
        Ok(executed?)
    }

    async fn execute(&mut self, mut delivery: Transaction) -> Result<(), ChainError> {
        let Context { node, account, .. } = &*self.context;
        if self.caution == Caution::Estimated {
            delivery =
                node.estimated(account.address(), delivery.to, delivery.input.into()).await?;
        } else if self.has_reverted {
            node.simulate(account.address(), &delivery).await?;
        }
        let executed = account.execute(delivery).await;
        self.has_reverted = matches!(executed, Err(ChainError::Failed(_)));
        executed.map(drop)
    }
}

/// Keeps `newest` at the source's newest checkpoint. A closed or paused lane needs no stream.
async fn follow_while_open(
    source: Arc<dyn Source>,
    mut is_open: watch::Receiver<bool>,
    newest: &watch::Sender<Option<VerifiedHeader>>,
) -> Option<()> {
    loop {
        is_open.wait_for(|is_open| *is_open).await.ok()?;
        let mut checkpoints = source.compact_checkpoints();
        while *is_open.borrow_and_update() {
            tokio::select! {
                update = checkpoints.next() => drop(newest.send_replace(Some(update?.finality))),
                changed = is_open.changed() => changed.ok()?,
            }
        }
    }
}
