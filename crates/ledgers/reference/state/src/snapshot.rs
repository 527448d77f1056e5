//! The snapshot: the encoding of a ledger's state, which omits whatever is unchanged since genesis.
//!
//! Equal states have equal encodings, and every replica takes snapshots at the same heights, so
//! peers can vouch for one by its hash. Restoring checks a snapshot's shape, not its authenticity.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use bytes::Bytes;
use tidewater_host::{History, Host, HostSnapshot};
use tidewater_protocol::{DecodeError, Encode, Height, Reader};

use crate::{AccountId, AssetId, LedgerConfig, LedgerState, Sponsors};
use crate::{accounts::Accounts, application::Application, contracts::Contracts, quotas::Quotas};

/// The first byte of a snapshot. Each release that changes the rules of execution raises it.
pub const SNAPSHOT_VERSION: u8 = 11;
/// The versions that this release reads. Version 5 had no claims, and version 6 no confirmations.
pub const READABLE_SNAPSHOTS: RangeInclusive<u8> = 5..=SNAPSHOT_VERSION;

/// The [`LedgerState::upgraded_at`] of the snapshot at `height` that begins with these bytes.
pub fn snapshot_upgraded_at(beginning: Bytes, height: Height) -> Result<Height, DecodeError> {
    Ok(read_version(&mut Reader::new(beginning))?.unwrap_or(height))
}

/// Reads the version, and then `upgraded_at` unless the snapshot is an earlier release's.
fn read_version(reader: &mut Reader) -> Result<Option<Height>, DecodeError> {
    match reader.read()? {
        SNAPSHOT_VERSION => reader.read().map(Some),
        // The height of an earlier upgrade, which the one from this snapshot replaces.
        8..=10 => reader.read::<Height>().map(|_| None),
        earlier if READABLE_SNAPSHOTS.contains(&earlier) => Ok(None),
        _ => Err(DecodeError::Invalid("version of a snapshot")),
    }
}

impl LedgerState {
    /// Encodes the whole state. This reads every account, so call it on a clone.
    pub fn snapshot(&self) -> Bytes {
        let HostSnapshot { tip, lanes, history, limits, limiter } = self.host.snapshot();
        let Application { accounts, contracts, sponsors, quotas, .. } = &self.application;
        let mut out = Vec::new();
        (SNAPSHOT_VERSION, self.upgraded_at).encode(&mut out);
        (tip, self.since_snapshot, lanes, history, limits).encode(&mut out);
        accounts.save(&mut out);
        contracts.save(&mut out);
        (limiter, Vec::from_iter(sponsors.iter())).encode(&mut out);
        quotas.save(&mut out);
        self.application.restore.as_ref().inspect(|it| (it, &accounts.restores).encode(&mut out));
        out.into()
    }

    /// The state from which `snapshot` was taken.
    pub fn restore(
        config: impl Into<Arc<LedgerConfig>>,
        snapshot: Bytes,
    ) -> Result<Self, DecodeError> {
        Self::restore_with(config.into(), snapshot, |history| history)
    }

    /// Like [`Self::restore`], but it also reads a snapshot that an earlier release took in the middle of a
    /// restore. The ledger has ended, so the state must execute no block.
    pub fn restore_ended(config: LedgerConfig, snapshot: Bytes) -> Result<Self, DecodeError> {
        Self::restore_with(config.into(), snapshot, History::without_unfinished_restore)
    }

    fn restore_with(
        config: Arc<LedgerConfig>,
        snapshot: Bytes,
        convert: fn(History) -> History,
    ) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(snapshot);
        let upgraded_at = read_version(&mut reader)?;
        let (tip, since_snapshot, lanes, history, limits) = reader.read()?;
        let mut accounts = Accounts::load(&config, &mut reader)?;
        let contracts = Contracts::load(&mut reader)?;
        let (limiter, created): (_, Vec<_>) = reader.read()?;
        let quotas = Quotas::load(&config, &mut reader)?;
        let mut restore = None;
        if reader.remaining() > 0 {
            (restore, accounts.restores) = (Some(reader.read()?), reader.read()?);
        }
        // Versions 9 and 10 listed who was liable for a lost account's later debts, of which there are no more.
        if upgraded_at.is_none() && reader.remaining() > 0 {
            reader.read::<BTreeMap<(AccountId, AssetId), Vec<(AccountId, u128)>>>()?;
        }
        reader.finish()?;
        let mut sponsors = Sponsors::new(config.accounts() as usize);
        created.into_iter().for_each(|sponsor| sponsors.push(sponsor));
        let host = HostSnapshot { tip, lanes, history: convert(history), limits, limiter };
        let (host, notices) = (Host::restore(config.host(), host)?, Vec::new());
        let application =
            Application { config, accounts, contracts, sponsors, quotas, notices, restore };
        let upgraded_at = upgraded_at.unwrap_or(host.header().height);
        Ok(Self { host, application, since_snapshot, upgraded_at })
    }
}
