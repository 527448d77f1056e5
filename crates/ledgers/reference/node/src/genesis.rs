//! A reference ledger's genesis, from the network file and the files beside it.

use std::io::{Error, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use tidewater_ledger_state::{LedgerConfig, Opening};
use tidewater_net::Network;
use tidewater_protocol::{Decode, LedgerId};

use crate::error::FatalError;

/// The genesis state and parameters of `ledger`, in the `network` that was read from `network_file`.
/// If it is a successor, its opening balances are in `opening_file`.
pub fn ledger_config(
    network: &Network,
    network_file: &Path,
    opening_file: &Path,
    ledger: LedgerId,
) -> Result<LedgerConfig, FatalError> {
    let (keys, rules) = (network.read_keys(network_file, ledger)?, network.file().parameters);
    let mut config = LedgerConfig::new((**network.genesis()).clone(), ledger, keys);
    config.opening_balance = rules.opening_balance.into();
    config.accounts_elsewhere = network.accounts_elsewhere(ledger);
    let names = network.ledger(ledger).map(|entry| entry.addresses.clone());
    config.names = names.into_iter().flatten().collect();
    config.lane_limit = rules.lane_limit;
    config.limits.cap = rules.limits.cap.into();
    config.limits.budget = rules.limits.budget();
    config.state_bytes = rules.state_bytes;
    config.state_quota = rules.state_quota;
    config.checkpoint_ms = rules.checkpoint_ms.get();
    config.snapshots.ms = rules.snapshot_ms;
    let mut config = config.admitted_by(network.admission(ledger).unwrap_or_default());
    // Only a ledger that joins can be a successor.
    if network.has_joined(ledger)
        && let Some(opening) = read_opening(opening_file, &config)
            .map_err(|it| FatalError::File(opening_file.into(), it))?
    {
        config.names = opening.names.iter().copied().collect();
        config.opening = Some(Arc::new(opening));
    }
    Ok(config)
}

fn read_opening(file: &Path, config: &LedgerConfig) -> Result<Option<Opening>, Error> {
    let bytes = match std::fs::read(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        bytes => bytes?,
    };
    let opening = Opening::from_bytes(bytes.into()).map_err(Error::other)?;
    match opening.fits(config, config.genesis.register.asset_count()) {
        true => Ok(Some(opening)),
        false => Err(Error::other("these opening balances do not fit the ledger's accounts")),
    }
}
