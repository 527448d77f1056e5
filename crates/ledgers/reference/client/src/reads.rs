//! Reads a ledger's state. The header does not commit to the state, so f + 1 replicas must agree on
//! each answer. Unless a method says otherwise, its answer is no older than any block that was
//! final and shown to anyone before the call.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use futures::{
    StreamExt,
    future::join_all,
    stream::{self, BoxStream, FuturesUnordered},
};
use tidewater_connector::{
    GrpcLedger, InboundLane, LedgerError, Source,
    replicas::{CurrentState, Quorums, ReplicaError, Stub},
};
use tidewater_ledger_rpc::{LedgerStub, pb};
use tidewater_ledger_state::{Account, AccountAddress, AccountId, Body, ScheduledRecovery};
use tidewater_protocol::{
    Decode, Era, Height, Lane, LedgerId, MessageId, Sequence, SignedHeader, VerifiedHeader,
};
use tokio::time::timeout;

use crate::{Client, Error, client::RETRY, lookup::read_account};

const PAGE: u32 = 256;
/// How often a follower of notices advances its cursor on a ledger that makes no checkpoints.
const IDLE_NOTICE_POLL: Duration = Duration::from_secs(1);
const READINESS_TIMEOUT: Duration = Duration::from_secs(2);

/// A notice, or a contract's reply, that an account received.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Notice {
    /// The height of the block that applied the notice.
    pub height: Height,
    /// The message that carried the notice.
    pub id: MessageId,
    /// The era in that message's id. An adoption reopens numbers, so it is the one that was adopted then.
    pub era: Era,
    /// The sender's address on the source.
    pub from: AccountAddress,
    /// The notice's content.
    pub text: Bytes,
}

impl Notice {
    fn read(destination: LedgerId, notice: pb::Notice) -> Option<Self> {
        let (place, body) = (notice.place?, Body::parse(&notice.body)?);
        let lane = Lane { source: LedgerId(place.source.try_into().ok()?), destination };
        Some(Self {
            height: Height(place.height),
            id: MessageId { lane, sequence: Sequence(place.sequence) },
            era: Era(notice.adopted).max(Body::era(&notice.body)),
            from: AccountAddress::new(body.from).ok()?,
            text: notice.body.slice_ref(body.content.data()),
        })
    }
}

/// A position among an account's notices.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NoticeCursor {
    /// The ledger's era, since a restore uses heights again.
    pub era: Era,
    /// The height of a block.
    pub height: Height,
    /// The last notice that was read in that block, or `None` after all of them.
    pub message: Option<MessageId>,
}

impl NoticeCursor {
    fn place(self) -> pb::NoticePlace {
        let place = |id: MessageId| (id.lane.source.0, id.sequence.0);
        let (source, sequence) = self.message.map_or((u16::MAX, u64::MAX), place);
        pb::NoticePlace { height: self.height.0, source: source.into(), sequence }
    }
}

/// Consecutive notices of one account.
#[derive(Clone, Debug)]
pub struct NoticePage {
    /// The notices, oldest first. None marks the end for now.
    pub notices: Vec<Notice>,
    /// Where the next page begins. It advances with an empty page too, so that the cursor of a
    /// quiet account stays within the retention.
    pub next: NoticeCursor,
}

impl Client {
    /// Returns a final header that is at least as new as any that any client saw before this call.
    pub async fn newest(&self, ledger: LedgerId) -> Result<VerifiedHeader, Error> {
        Ok(self.ledger(ledger)?.newest().await?)
    }

    /// Like [`Self::newest`], and for an EVM chain at least as new as its final block, which its
    /// users see before it is sealed.
    pub async fn newest_on_chain(&self, ledger: LedgerId) -> Result<VerifiedHeader, Error> {
        Ok(self.ledger(ledger)?.newest_on_chain().await?)
    }

    /// Returns the newest final header among the replicas that answer. The ledger may have a newer
    /// one.
    pub async fn tip(&self, ledger: LedgerId) -> Result<VerifiedHeader, Error> {
        Ok(self.ledger(ledger)?.tip().await?)
    }

    /// Returns, for each replica, whether it answers in time and reports that it is ready.
    pub async fn readiness(&self, ledger: LedgerId) -> Result<Vec<bool>, Error> {
        Ok(self.relayer_counts(ledger).await?.iter().map(Option::is_some).collect())
    }

    /// Returns, for each replica that is [ready](Self::readiness), how many relayers it says serve it.
    pub async fn relayer_counts(&self, ledger: LedgerId) -> Result<Vec<Option<u32>>, Error> {
        let replicas = self.ledger(ledger)?;
        let count = async |replica| {
            let stub = replicas.stub(replica);
            let reply = timeout(READINESS_TIMEOUT, stub.relay().status(pb::StatusRequest {})).await;
            let status = reply.ok()?.ok()?.into_inner();
            status.ready.then_some(status.relayers)
        };
        Ok(join_all((0..replicas.len()).map(count)).await)
    }

    /// Returns a ledger's time, as f + 1 of its replicas bracket it. If too few answer for that, it is
    /// the earliest time that one of them gives.
    pub async fn time_ms(&self, ledger: LedgerId) -> Option<u64> {
        let replicas = self.ledger(ledger).ok()?;
        let ask = async |replica| {
            let stub = replicas.stub(replica);
            let reply = timeout(READINESS_TIMEOUT, stub.relay().status(pb::StatusRequest {})).await;
            Some(reply.ok()?.ok()?.into_inner().time_ms).filter(|it| *it > 0)
        };
        let mut answers = FuturesUnordered::from_iter((0..replicas.len()).map(ask));
        let mut times = Vec::new();
        while let Some(answer) = answers.next().await {
            times.extend(answer);
            if let Some(time_ms) = Quorums::of(replicas.len()).bracketed(times.iter().copied()) {
                return Some(time_ms);
            }
        }
        times.into_iter().min()
    }

    /// Returns a ledger's newest header, with the state of each lane into it.
    pub async fn current_state(&self, ledger: LedgerId) -> Result<CurrentState, Error> {
        Ok(self.ledger(ledger)?.current_state().await?)
    }

    /// Returns the state of each lane into a ledger, ordered by source.
    pub async fn inbound(&self, ledger: LedgerId) -> Result<Vec<InboundLane>, Error> {
        Ok(self.current_state(ledger).await?.inbound().to_vec())
    }

    /// Returns the governance recovery that a ledger has accepted and whose delay has not passed.
    /// One that is scheduled serves as a warning, so it needs no quorum, and may be stale.
    pub async fn scheduled_recovery(
        &self,
        ledger: LedgerId,
    ) -> Result<Option<ScheduledRecovery>, Error> {
        let request_fn = |stub: Stub| async move {
            let reply = stub.relay().status(pb::StatusRequest {}).await?.into_inner();
            let scheduled = reply.scheduled_recovery.map(ScheduledRecovery::from_bytes);
            Ok((SignedHeader::from_bytes(reply.finality)?.header.height, scheduled.transpose()?))
        };
        let replicas = self.ledger(ledger)?;
        match replicas.agree(request_fn).await {
            Err(unanswered) => {
                Ok(Some(replicas.agree_since_seen(request_fn).await?.ok_or(unanswered)?))
            }
            Ok(scheduled) => Ok(scheduled),
        }
    }

    /// Returns an account's key, balances and next nonce.
    pub async fn account(&self, ledger: LedgerId, account: AccountId) -> Result<Account, Error> {
        let found = self.reference(ledger)?.agree(|stub| read_account(stub, account)).await?;
        found.ok_or(Error::UnknownAccount(ledger, account))
    }

    /// Returns what an account owes for lost payments, by asset, even if a restore has lost the account.
    pub async fn debts(&self, ledger: LedgerId, account: AccountId) -> Result<Vec<u128>, Error> {
        let request_fn = |stub: Stub| async move {
            let request = pb::AccountRequest { account: account.0 };
            let reply = stub.ledger().account(request).await?.into_inner();
            Ok((Height(reply.height), pb::unpack_balances(&reply.debts)))
        };
        Ok(self.reference(ledger)?.agree(request_fn).await?)
    }

    /// Returns a nonce above all that this client has seen the account use. Another signer may have
    /// used it since. This needs no quorum, so a transaction can be signed for a stalled ledger.
    pub async fn unseen_nonce(&self, ledger: LedgerId, account: AccountId) -> Result<u64, Error> {
        let found = self.reference(ledger)?.agree_since_seen(|stub| read_account(stub, account));
        Ok(found.await?.map_or(0, |found| found.next_nonce))
    }

    /// Returns what a contract has stored under `key`.
    pub async fn storage(
        &self,
        ledger: LedgerId,
        contract: AccountId,
        key: Bytes,
    ) -> Result<Option<Bytes>, Error> {
        let request = &pb::ContractRequest { contract: contract.0, key };
        let request_fn = |stub: Stub| async move {
            let reply = stub.ledger().contract(request.clone()).await?.into_inner();
            Ok((Height(reply.height), reply.exists.then_some(reply.value)))
        };
        self.reference(ledger)?
            .agree(request_fn)
            .await?
            .ok_or(Error::UnknownAccount(ledger, contract))
    }

    /// Returns one page of an account's notices, from the oldest that is kept or from a cursor. Fails
    /// with "pruned" if the blocks after the cursor are gone, since they may have held notices,
    /// or if the ledger has been recovered since.
    pub async fn notices(
        &self,
        ledger: LedgerId,
        account: AccountId,
        after: Option<NoticeCursor>,
    ) -> Result<NoticePage, Error> {
        if let Some(after) = after {
            return self.notices_after(ledger, account, after).await;
        }
        let start = self.oldest_notices(ledger).await?;
        self.notices_after(ledger, account, start).await.map_err(|error| match error {
            Error::Ledger(LedgerError::Pruned) => {
                LedgerError::Unavailable("it is pruning just now".into()).into()
            }
            error => error,
        })
    }

    /// Returns a cursor from which enough replicas can answer. Each prunes at heights of its own.
    async fn oldest_notices(&self, ledger: LedgerId) -> Result<NoticeCursor, Error> {
        let replicas = self.reference(ledger)?;
        let request_fn = |stub: Stub| async move {
            Ok(stub.ledger().notices(pb::NoticesRequest::default()).await?.into_inner().since)
        };
        let oldest = replicas.gather_at_least(Quorums::is_quorum, request_fn, |_| false).await?;
        // An honest replica has pruned this far, and with a quorum of replies f + 1 have not pruned further.
        let since = replicas.quorums.reached(oldest.into_iter());
        let since = since.ok_or_else(|| replicas.quorums.absence(&[]))?;
        let (era, height) = (replicas.era().await?, Height(since.saturating_sub(1)));
        Ok(NoticeCursor { era, height, message: None })
    }

    async fn notices_after(
        &self,
        ledger: LedgerId,
        account: AccountId,
        after: NoticeCursor,
    ) -> Result<NoticePage, Error> {
        let place = Some(after.place());
        let request = pb::NoticesRequest { account: account.0, after: place, limit: PAGE };
        let request_fn = |stub: Stub| async move {
            let reply = stub.ledger().notices(request).await?.into_inner();
            let page: Option<_> =
                reply.notices.into_iter().map(|n| Notice::read(ledger, n)).collect();
            Ok((
                Height(reply.height),
                page.ok_or_else(|| ReplicaError::Failed("a malformed notice".into()))?,
            ))
        };
        let replicas = self.reference(ledger)?;
        let (era, height) = replicas.newest().await?.header().position();
        if after.era != era {
            return Err(LedgerError::Pruned.into());
        }
        let notices: Vec<Notice> = replicas.agree_since_seen(request_fn).await?;
        let end =
            if after.height > height { after } else { NoticeCursor { era, height, message: None } };
        let past =
            |last: &Notice| NoticeCursor { era, height: last.height, message: Some(last.id) };
        Ok(NoticePage { next: notices.last().map_or(end, past), notices })
    }

    /// Streams an account's notices, oldest first, and then each new one. The stream ends only
    /// with the error "pruned", if its reader has fallen behind by the retention, or with a refusal.
    pub fn follow_notices(
        &self,
        ledger: LedgerId,
        account: AccountId,
        after: Option<NoticeCursor>,
    ) -> Result<BoxStream<'static, Result<Notice, Error>>, Error> {
        // A checkpoint follows every block that applies a message, so each checkpoint triggers a
        // read.
        let checkpoint_batches =
            GrpcLedger::new(self.reference(ledger)?.clone()).checkpoints(false).ready_chunks(64);
        let start = (self.clone(), checkpoint_batches, after, VecDeque::new());
        let notices = stream::try_unfold(
            start,
            move |(client, mut checkpoint_batches, mut after, mut page)| async move {
                while page.is_empty() {
                    match client.notices(ledger, account, after).await {
                        Ok(NoticePage { notices, next }) => {
                            if notices.is_empty() {
                                _ = timeout(IDLE_NOTICE_POLL, checkpoint_batches.next()).await;
                            }
                            (page, after) = (notices.into(), Some(next));
                        }
                        Err(
                            lasting @ Error::Ledger(LedgerError::Pruned | LedgerError::Refused(_)),
                        ) => return Err(lasting),
                        Err(_) => tokio::time::sleep(RETRY).await,
                    }
                }
                Ok(page
                    .pop_front()
                    .map(|notice| (notice, (client, checkpoint_batches, after, page))))
            },
        );
        Ok(notices.boxed())
    }
}
