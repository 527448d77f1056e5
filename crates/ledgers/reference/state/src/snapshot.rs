//! The books as bytes, leaving out whatever is as it was at genesis. Equal books give equal bytes,
//! and every replica takes them at the same heights, so peers can vouch for a snapshot by its hash.
//! Restoring checks a snapshot's shape, not its truth.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_protocol::{DecodeError, Encode, Frontier, Header, Reader, canonical};

use crate::limits::Limits;
use crate::quotas::Quotas;
use crate::{
    Block, Item, LedgerConfig, LedgerState, RateLimiter, RelayState, SnapshotPace,
    accounts::Accounts, contracts::Contracts,
};

/// The first byte of a snapshot.
pub const SNAPSHOT_VERSION: u8 = 3;

/// What has passed since the last snapshot.
#[derive(Clone, Copy, Default)]
pub(crate) struct SinceSnapshot {
    ms: u64,
    work: u64,
    blocks: u64,
}

canonical!(struct SinceSnapshot { ms, work, blocks });

/// Nothing after the newest snapshot can be pruned, so large messages must bring one on as many small ones do.
const BYTES_PER_WORK: u64 = 512;

impl SinceSnapshot {
    /// Counts the block that led from one header to the next, and says whether a snapshot is due.
    pub fn count(
        &mut self,
        before: &Header,
        after: &Header,
        block: &Block,
        pace: SnapshotPace,
    ) -> bool {
        let messages = |header: &Header| -> u64 {
            header.lanes().map(|(_, head)| head.size).chain(header.applied.iter().copied()).sum()
        };
        // The first block's time is no time passed.
        self.ms += if before.time_ms == 0 { 0 } else { after.time_ms - before.time_ms };
        self.work += block.items.len() as u64 + messages(after).saturating_sub(messages(before));
        let size = |item: &Item| match item {
            Item::Transaction(transaction) => transaction.bytes().len(),
            Item::Submission(_) => item.delivery().map_or(0, |it| it.batch.messages.packed().len()),
        };
        self.work += block.items.iter().map(size).sum::<usize>() as u64 / BYTES_PER_WORK;
        self.blocks += 1;
        let due = (self.ms >= pace.ms && self.work >= pace.work) || self.blocks >= pace.blocks;
        if due {
            *self = Self::default();
        }
        due
    }
}

impl LedgerState {
    /// The whole state. This reads every account, so take it from a clone.
    pub fn snapshot(&self) -> Bytes {
        let mut out = Vec::new();
        (SNAPSHOT_VERSION, &self.header, self.dirty, self.since_snapshot, &self.frontiers)
            .encode(&mut out);
        self.trust.save(&mut out);
        self.limits.encode(&mut out);
        self.accounts.save(&self.charter, &mut out);
        self.contracts.save(&mut out);
        self.rate_limiter.save(&mut out);
        self.quotas.save(&mut out);
        out.into()
    }

    /// The books that made `snapshot`.
    pub fn restore(
        charter: impl Into<Arc<LedgerConfig>>,
        snapshot: Bytes,
    ) -> Result<Self, DecodeError> {
        let charter: Arc<LedgerConfig> = charter.into();
        let mut reader = Reader::new(snapshot);
        if reader.read::<u8>()? != SNAPSHOT_VERSION {
            return Err(DecodeError::Invalid("version of a snapshot"));
        }
        let (header, dirty, since_snapshot, frontiers): (Header, _, _, Vec<Frontier>) =
            reader.read()?;
        let is_ours = (header.network, header.ledger) == (charter.genesis.network, charter.ledger)
            && frontiers.len() == charter.genesis.ledgers.len()
            && frontiers.iter().map(Frontier::head).eq(header.outbound.iter().copied());
        if !is_ours {
            return Err(DecodeError::Invalid("snapshot for this ledger"));
        }
        let trust = RelayState::load(charter.clone(), &mut reader)?;
        let limits: Limits = reader.read()?;
        if !limits.is_well_formed(frontiers.len(), charter.assets) {
            return Err(DecodeError::Invalid("limits"));
        }
        let accounts = Accounts::load(&charter, &mut reader)?;
        let contracts = Contracts::load(&mut reader)?;
        let rate_limiter = RateLimiter::load(&charter, &mut reader)?;
        let quotas = Quotas::load(&charter, &mut reader)?;
        reader.finish()?;
        Ok(Self {
            charter,
            header,
            dirty,
            since_snapshot,
            frontiers,
            trust,
            limits,
            accounts,
            contracts,
            rate_limiter,
            quotas,
        })
    }
}
