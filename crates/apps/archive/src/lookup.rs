//! Finds one message's proof in the archives of its two ledgers, and checks it against what those
//! ledgers say now.

use std::time::Duration;

use futures::future::{join, join_all, join3};
use tidewater_aggregator::load_stored_changes;
use tidewater_connector::LedgerError;
use tidewater_ledger_client::Error;
use tidewater_ledger_state::{BoundReceipt, LedgerEvent, OutcomeProof};
use tidewater_protocol::{Era, Lane, LedgerId, Message, MessageId, MessageName, WithAdmission};
use tokio::time::timeout;

use crate::Archives;
use crate::inbound::adopted_era;
use crate::proof::{ArchivedProof, VerifiedFile};

/// How long a ledger may take to answer, before the archives answer without it.
pub const LEDGER_TIMEOUT: Duration = Duration::from_secs(3);

impl Archives {
    /// Returns the file that shows the most of message `name`: its ledgers' proof, or else an archive's.
    pub async fn prove(&self, name: MessageName) -> Result<WithAdmission<OutcomeProof>, Error> {
        let live = self.client.proof_file(|| self.client.prove(name)).await;
        let live_strength = match &live {
            Ok(OutcomeFile { proof: OutcomeProof::Settled { receipt, refund, .. }, .. })
                if refund.is_some() || !awaits_refund(&receipt.event, name) =>
            {
                return live;
            }
            Ok(file) => Some(strength(&file.proof)),
            Err(Error::Ledger(LedgerError::Pruned | LedgerError::Unavailable(_))) => None,
            Err(_) => return live,
        };
        let is_unavailable =
            |it: &Result<_, _>| matches!(it, Err(Error::Ledger(LedgerError::Unavailable(_))));
        match Box::pin(self.find(name)).await {
            Some(Ok(file)) if Some(strength(&file.proof)) > live_strength => Ok(file),
            // Only the id is in doubt, and this error gives one that is not.
            Some(doubt) if is_unavailable(&doubt) && is_unavailable(&live) => doubt,
            _ => live,
        }
    }

    /// Returns the file that shows the outcome of message `name` from its source alone: that ledger's own
    /// receipt, or else what its archive has.
    pub async fn prove_from_source(&self, name: MessageName) -> Result<OutcomeFile, Error> {
        let read = async || Ok(OutcomeProof::FromSource(self.client.source_receipt(name).await?.0));
        match self.client.proof_file(read).await {
            Err(error @ Error::Ledger(LedgerError::Pruned | LedgerError::Unavailable(_))) => {
                let found = Box::pin(self.find_in(&[name.id.lane.source], name)).await;
                found.and_then(Result::ok).filter(|it| strength(&it.proof) > 0).ok_or(error)
            }
            live => live,
        }
    }

    /// Returns the verified receipt of message `name`, if an archive has it.
    pub async fn receipt(&self, name: MessageName) -> Option<BoundReceipt> {
        match Box::pin(self.find(name)).await?.ok()?.proof {
            OutcomeProof::Settled { certified, receipt, .. } => {
                Some(BoundReceipt { batch: certified.delivery.batch, receipt })
            }
            _ => None,
        }
    }

    /// The strongest verified proof in the archives of the message's two ledgers, or why `name` may not
    /// stand for its message.
    async fn find(&self, name: MessageName) -> Option<Result<OutcomeFile, Error>> {
        self.find_in(&[name.id.lane.source, name.id.lane.destination], name).await
    }

    async fn find_in(
        &self,
        ledgers: &[LedgerId],
        name: MessageName,
    ) -> Option<Result<OutcomeFile, Error>> {
        let id @ MessageId { lane, .. } = name.id;
        let found = join_all(ledgers.iter().map(|it| self.ask(*it, name))).await;
        let mut found = Vec::from_iter(found.into_iter().flatten());
        if found.is_empty() {
            return None;
        }
        let ((source_era, destination_era), sent, is_unfrozen) =
            join3(self.newest_eras(lane), self.at_source(id), self.is_unfrozen(lane)).await;
        if matches!(sent, Err(Error::Ledger(LedgerError::Unavailable(_)))) {
            load_stored_changes(&self.network, &self.dialer).await;
        }
        // A recovery that an archive has not followed may have given the number to another message, or
        // have abandoned the block of its receipt.
        found.retain(|(it, _)| it.source_era >= source_era);
        for (it, receipt) in found.iter_mut().filter(|it| it.0.destination_era < destination_era) {
            (it.outcome, *receipt) = (None, None);
        }
        // The destination may have applied a forgery under this number, so the source's bytes decide.
        let sent = match sent {
            Ok(sent) => Some(sent),
            Err(Error::Ledger(LedgerError::NotYet)) => return None,
            Err(_) => found.iter().find_map(|(it, _)| {
                let sent =
                    ArchivedProof { outcome: None, ..it.clone() }.into_file(None, &self.network)?;
                Some(sent.shown.message)
            }),
        };
        let is_the_message = |shown: &Message| match &sent {
            Some(sent) => shown == sent,
            None => is_unfrozen,
        };
        let verified =
            found.into_iter().filter_map(|(it, receipt)| it.into_file(receipt, &self.network));
        let VerifiedFile { file, .. } = verified
            .filter(|it| it.shown.message.id == id && is_the_message(&it.shown.message))
            .max_by_key(|it| strength(&it.file.proof))?;
        Some(self.client.proof_of(name, file.proof.clone()).await.map(|_| file))
    }

    /// The message that the source has under this number. Fails with "not yet" if it has sent none.
    async fn at_source(&self, id: MessageId) -> Result<Message, Error> {
        let read = async {
            let head = self.client.tip_including(id).await?.header().lane_head(id.lane.destination);
            Ok(self.client.sent(id, head).await?.only_message()?)
        };
        let silence = |_| LedgerError::Unavailable("the source does not answer".into());
        timeout(LEDGER_TIMEOUT, read).await.map_err(silence)?
    }

    /// Whether the destination says that `lane` is not frozen. A silent one may have applied a forgery.
    pub(crate) async fn is_unfrozen(&self, lane: Lane) -> bool {
        let lanes = timeout(LEDGER_TIMEOUT, self.client.inbound(lane.destination)).await;
        lanes.into_iter().flatten().flatten().any(|it| it.source == lane.source && !it.frozen)
    }

    /// The newest eras of the source and the destination of `lane` that either of them shows.
    pub(crate) async fn newest_eras(&self, Lane { source, destination }: Lane) -> (Era, Era) {
        let newest = |it| timeout(LEDGER_TIMEOUT, self.client.newest(it));
        let (first, second) = join(newest(source), newest(destination)).await;
        let tips = Vec::from_iter([first, second].into_iter().flatten().flatten());
        let era_of = |ledger: LedgerId| {
            let shown = tips.iter().map(|tip| match tip.header() {
                own if own.ledger == ledger => own.era,
                other => adopted_era(other, ledger),
            });
            shown.max().unwrap_or_default()
        };
        (era_of(source), era_of(destination))
    }
}

type OutcomeFile = WithAdmission<OutcomeProof>;

/// How much of a message's fate a proof of this form shows.
fn strength(proof: &OutcomeProof) -> u8 {
    match proof {
        OutcomeProof::Sent { .. } | OutcomeProof::Certified(_) => 0,
        OutcomeProof::FromSource(_) => 1,
        OutcomeProof::Settled { refund: None, .. } => 2,
        OutcomeProof::Settled { .. } => 3,
    }
}

fn awaits_refund(event: &LedgerEvent, name: MessageName) -> bool {
    let LedgerEvent::Applied(applied) = event else { return false };
    applied.failure(name.id.sequence).is_some_and(|it| it.refund().is_some())
}
