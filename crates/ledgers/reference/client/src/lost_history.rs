//! Reads what another ledger has recorded of a restored ledger's lost history (protocol.md,
//! section 6, "After a restore").

use std::{ops::Range, pin::pin};

use futures::{StreamExt, TryStreamExt};
use tidewater_connector::{LedgerError, replicas::Replicas};
use tidewater_governance::{LostHistory, LostHistoryScan, LostInBlock, LostLane, OlderRefusals};
use tidewater_ledger_state::{Applied, Loss, settlement_position};
use tidewater_protocol::{Committee, Delivery, Header, Height, Lane, Sequence};

use crate::blocks::{CONCURRENT_BLOCKS, blocks_or_excerpts};
use crate::inbox_archive::ArchiveQuery;
use crate::lane_blocks::{lane_deliveries, without_gaps};
use crate::lane_diff::{Reading, until};
use crate::{Client, Error, FinalBlock};

impl Client {
    /// Reads the blocks of `lane.source`, where `lane.destination` has had this `loss`. The source must already know that the lost eras have ended, or it could go on
    /// applying their messages. `committees` are those that may have certified them.
    pub async fn lost_history(
        &self,
        lane: Lane,
        loss: Loss,
        committees: &[Committee],
    ) -> Result<LostHistory, Error> {
        let client = self.exhaustive();
        let tip = client.newest(lane.source).await?;
        let read = |oldest| client.lost_from(oldest, tip.header(), lane, loss, committees);
        client.read_kept_blocks(tip.header(), Some(lane.destination), read).await
    }

    /// Reads the refusals among these `sequences` of `lane` from its source's blocks, as far as they are
    /// kept and this client may read them. The lane's destination has had this `loss`.
    pub async fn older_refusals(
        &self,
        lane: Lane,
        loss: Loss,
        sequences: Range<Sequence>,
    ) -> Result<OlderRefusals, Error> {
        let (client, restored) = (&self.exhaustive(), lane.destination);
        let (tip, sequences) = (client.newest(lane.source).await?, &sequences);
        let tip = tip.header();
        let is_earlier = |it: Header| {
            let ((_, adopted), settled) = settlement_position(&it, restored);
            std::future::ready(Ok(adopted <= loss.backup_era && settled <= sequences.start.0))
        };
        let read = |oldest| async move {
            let start = client.reading_start(oldest, tip, Some(restored), is_earlier).await?;
            let (first, replicas) =
                (start.map_or(oldest, |it| it.height), client.ledger(lane.source)?);
            let blocks = blocks_or_excerpts(replicas.clone(), Some(first), Some(restored));
            let mut blocks = pin!(until(blocks, tip.height));
            let mut found = OlderRefusals::new(restored, sequences.clone());
            while !found.is_complete()
                && let Some(block) = blocks.next().await
            {
                found.on_block(&block.entries);
            }
            Ok(Reading::Whole(found))
        };
        client.read_kept_blocks(tip, Some(restored), read).await
    }

    async fn lost_from(
        &self,
        oldest: Height,
        tip: &Header,
        lane: Lane,
        loss: Loss,
        committees: &[Committee],
    ) -> Result<Reading<LostHistory>, Error> {
        let (restored, replicas) = (lane.destination, self.ledger(lane.source)?);
        let lost = LostLane { lane: lane.reverse(), loss, committees };
        let is_in_backup = |it: Header| std::future::ready(Ok(lost.is_in_backup(&it)));
        let start = self.reading_start(oldest, tip, Some(restored), is_in_backup).await?;
        let start_is_needed = start.is_none();
        let oldest = start.map_or(oldest, |it| it.height);
        let outcomes = self.outcome_log(lane).await?;
        let eras = self.era_log(lane.reverse()).await?;
        if eras.newest < loss.new_era {
            return Err(LedgerError::Unavailable("it has not learnt of the restore".into()).into());
        }
        let mut scan = LostHistoryScan::new(lost);
        let blocks = blocks_or_excerpts(replicas.clone(), Some(oldest), Some(restored));
        let blocks =
            without_gaps(replicas, restored, lost.has_lost_an_era(), until(blocks, tip.height));
        let found = blocks.map_ok(|FinalBlock { finality, entries, .. }| {
            let header = finality.header();
            lost_in_block(replicas, header.height, scan.on_block(header, entries), lost)
        });
        let found = found.try_buffered(CONCURRENT_BLOCKS).try_collect().await?;
        if scan.last_height() < tip.height {
            return self.broken(scan.last_height(), tip);
        }
        let may_have_claims = start_is_needed && lost.may_have_claims(tip);
        if let Some(end) = scan.needed_archive(may_have_claims) {
            let (network, era) = (self.network.latest(), tip.era);
            let query = ArchiveQuery {
                replicas,
                genesis: network.genesis(),
                era,
                source: restored,
                loss,
                end,
                may_have_claims,
            };
            let (records, is_complete) = query.run().await?;
            scan.on_archive(&records, is_complete);
        }
        Ok(Reading::Whole(scan.finish(found, tip.era, &outcomes, &eras)))
    }
}

/// The lost messages among those that the block at `height` has `applied`.
async fn lost_in_block(
    replicas: &Replicas,
    height: Height,
    applied: Vec<Applied>,
    lost: LostLane<'_>,
) -> Result<LostInBlock, LedgerError> {
    if applied.is_empty() {
        return Ok(LostInBlock::default());
    }
    let suffice = |all: &[Delivery]| lost.are_proved(&applied, all);
    let deliveries = lane_deliveries(replicas, height, applied[0].source, suffice).await?;
    Ok(lost.lost_among(applied, &deliveries))
}
