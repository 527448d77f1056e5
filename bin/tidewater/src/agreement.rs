//! The terms of a day, from the `settlement.toml` in a network's folder.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, Result, anyhow, ensure};
use tidewater_archive::{Agreement, Day, Terms};
use tidewater_deploy::NetworkDir;
use tidewater_protocol::{AccountAddress, Lane, LedgerId};

use crate::address::Address;
use crate::evm_ledger::EvmAccount;

/// One day, as the banks have agreed it.
pub struct AgreedDay {
    pub day: Day,
    pub period: Range<u64>,
    accounts: BTreeMap<LedgerId, AccountAddress>,
}

impl AgreedDay {
    pub fn load(dir: &NetworkDir, day: Day) -> Result<Self> {
        let path = dir.folder().join(Agreement::FILE);
        let load = || {
            let (agreement, mut accounts) = (Agreement::load(&path)?, BTreeMap::new());
            for text in &agreement.accounts {
                let (ledger, address) = as_sender(text, dir)?;
                let is_first = accounts.insert(ledger, address).is_none();
                ensure!(is_first, "{text} is a second account of its ledger");
            }
            Ok(Self { day, period: agreement.period(day).map_err(|it| anyhow!(it))?, accounts })
        };
        load().with_context(|| format!("cannot use {}", path.display()))
    }

    /// The terms of two different ledgers, whichever of them asks.
    pub fn terms(&self, first: LedgerId, second: LedgerId) -> Terms {
        let lane = Lane { source: first.min(second), destination: first.max(second) };
        let account = |ledger| self.accounts.get(&ledger).cloned();
        let accounts = account(lane.source).zip(account(lane.destination));
        Terms { day: self.day, period: self.period.clone(), lane, accounts }
    }
}

/// An account with the address that its own messages have.
fn as_sender(text: &str, dir: &NetworkDir) -> Result<(LedgerId, AccountAddress)> {
    if let Some(account) = EvmAccount::parse(text, dir)? {
        return Ok((account.ledger, account.in_message()));
    }
    let (network, register) = (dir.network(), dir.network().register());
    let (ledger, address) = register.parse_account(text)?;
    if !register.is_reference(ledger) {
        return Ok((ledger, address));
    }
    Ok((ledger, Address::resolve(ledger, &address, network)?.account.address()))
}
