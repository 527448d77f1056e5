//! Reads the lost messages that a ledger's replicas have kept in their inbox archives, after pruning the
//! blocks that applied them. Each replica has an archive of its own, so they are asked in turn.

use futures::future::join_all;
use tidewater_connector::replicas::{DEADLINE, ReplicaError, Replicas};
use tidewater_connector::{LedgerError, pb};
use tidewater_governance::{Coverage, coverage};
use tidewater_ledger_state::Loss;
use tidewater_ledger_state::inbox_archive::{InboxRecord, LanePosition, lane_position};
use tidewater_net::MAX_FRAME;
use tidewater_protocol::{Decode, Era, Genesis, Height, Lane, LedgerId, Sequence};
use tokio::time::timeout;

use crate::{Client, Error};

const PAGE_BYTES: u32 = 1 << 20;

impl Client {
    /// Returns the oldest message of `lane` that a replica of its destination says it has archived.
    /// Nothing proves that, so it is only advice.
    pub async fn oldest_archived(&self, lane: Lane) -> Result<Option<Sequence>, Error> {
        let replicas = self.ledger(lane.destination)?;
        let request = pb::InboxRequest { source: lane.source.0.into(), ..Default::default() };
        let oldest = async |replica| {
            let reply = timeout(
                DEADLINE,
                replicas
                    .stub(replica)
                    .max_decoding_message_size(MAX_FRAME)
                    .archive()
                    .inbox(request),
            )
            .await;
            let first = reply.ok()?.ok()?.into_inner().records.into_iter().next()?;
            Some(InboxRecord::from_bytes(first).ok()?.before.1)
        };
        Ok(join_all((0..replicas.len()).map(oldest)).await.into_iter().flatten().min())
    }
}

/// The part of one lane's archive that a reconciliation needs.
pub struct ArchiveQuery<'a> {
    pub replicas: &'a Replicas,
    pub genesis: &'a Genesis,
    /// Their ledger's present era.
    pub era: Era,
    /// The restored ledger, and what it has lost.
    pub source: LedgerId,
    pub loss: Loss,
    /// The first block that the ledger still has, and the lane's position before it.
    pub end: (Height, LanePosition),
    /// Whether records from before the loss may have claims of lost transfers.
    pub may_have_claims: bool,
}

impl ArchiveQuery<'_> {
    /// Returns verified records, and whether they are known to have every lost message.
    pub async fn run(&self) -> Result<(Vec<InboxRecord>, bool), LedgerError> {
        let (mut answers, mut best) = (Vec::<Vec<InboxRecord>>::new(), Vec::new());
        for replica in 0..self.replicas.len() {
            let Ok(records) = self.read(replica).await else { continue };
            let agreeing = answers.iter().filter(|it| are_same(it, &records)).count();
            let is_agreed = self.replicas.quorums.confirms(1 + agreeing);
            // A block of an earlier era may be one that a restore of this ledger has abandoned.
            let is_current = records.iter().all(|it| it.signed_header.header.era == self.era);
            let is_complete = match coverage(&records, self.source, self.loss, self.end.1) {
                Coverage::Proved => is_agreed || is_current && !self.may_have_claims,
                Coverage::Unproved => is_agreed,
                Coverage::Gap => false,
            };
            if is_complete {
                return Ok((records, true));
            } else if (is_agreed || is_current) && records.len() > best.len() {
                best.clone_from(&records);
            }
            answers.push(records);
        }
        match self.replicas.quorums.is_quorum(answers.len()) {
            true => Ok((best, false)),
            false => Err(LedgerError::Unavailable("too few replicas show their archives".into())),
        }
    }

    async fn read(&self, replica: usize) -> Result<Vec<InboxRecord>, ReplicaError> {
        // A binary search for the first record that ends beyond the backup.
        let (mut from, mut high) = (0, if self.may_have_claims { 0 } else { self.end.0.0 });
        while from < high {
            let probe = from.midpoint(high);
            let found = self.page(replica, Height(probe), 0).await?;
            let position =
                found.first().map(|it| lane_position(&it.signed_header.header, self.source));
            match position.is_some_and(|it| it <= (self.loss.backup_era, self.loss.sent)) {
                true => from = probe + 1,
                false => high = probe,
            }
        }
        let (mut records, mut from) = (Vec::new(), Height(from));
        loop {
            let page = self.page(replica, from, PAGE_BYTES).await?;
            let Some(last) = page.last() else { return Ok(records) };
            from = last.signed_header.header.height.next();
            records.extend(page);
        }
    }

    /// One replica's first verified records from the block at `from` on, as far as they precede `end`.
    async fn page(
        &self,
        replica: usize,
        mut from: Height,
        max_bytes: u32,
    ) -> Result<Vec<InboxRecord>, ReplicaError> {
        let request =
            pb::InboxRequest { source: self.source.0.into(), from_height: from.0, max_bytes };
        let mut stub =
            self.replicas.bulk_stub(replica).max_decoding_message_size(MAX_FRAME).archive();
        let reply = timeout(DEADLINE, stub.inbox(request)).await;
        let reply = reply.map_err(|_| ReplicaError::Failed("no reply in time".into()))??;
        let mut records = Vec::new();
        for bytes in reply.into_inner().records {
            let record = InboxRecord::from_bytes(bytes)?;
            let header = &record.signed_header.header;
            if header.height >= self.end.0 {
                break;
            }
            ReplicaError::unless(
                header.ledger == self.replicas.ledger && header.height >= from,
                "another block",
            )?;
            record.verify(self.source, self.genesis)?;
            from = header.height.next();
            records.push(record);
        }
        Ok(records)
    }
}

/// Whether two replicas show the same.
fn are_same(a: &[InboxRecord], b: &[InboxRecord]) -> bool {
    a.len() == b.len() && a.iter().zip(b).all(|(a, b)| a.is_same_as(b))
}
