//! Gives a successor its opening balances: in its genesis, or as a database's unposted entries.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidewater_cli::{Output, block_on};
use tidewater_deploy::NetworkDir;
use tidewater_governance::succession::{Account, Succession};
use tidewater_ledger_state::{AccountId, CarriedAccount, LedgerConfig, Opening, SUSPENSE_ACCOUNT};
use tidewater_postgres::{Database, EndedDatabase, OpeningBalance, give_opening_balances};
use tidewater_protocol::{AccountAddress, Digest, LedgerId, VerifyingKey};

use super::{report, succession_file};
use crate::governance::GovernanceClient;

/// Reads the file with which `successor` is to join the network of `dir`.
pub async fn read_for(
    path: &Path,
    successor: &str,
    dir: &NetworkDir,
) -> Result<(Succession, Digest)> {
    let (file, digest) = succession_file::read(path)?;
    let register = dir.network().register();
    ensure!(file.successor == successor, "that file is for a successor named {}", file.successor);
    accounts(&file)?;
    // A network that is founded anew has never had the ended ledger.
    if file.network == dir.network().id() {
        let is_gone =
            GovernanceClient::of(dir).is_gone(register.parse_ledger(&file.ended)?).await?;
        ensure!(is_gone, "ledger {} is not marked as gone", file.ended);
    }
    for (name, total) in file.totals.iter().filter(|it| (it.1.balances, it.1.suspense) != (0, 0)) {
        ensure!(
            register.assets().iter().any(|it| (&it.name, it.decimals) == (name, total.decimals)),
            "this network has no asset {name} with {} decimals",
            total.decimals
        );
    }
    Ok((file, digest))
}

fn accounts(file: &Succession) -> Result<&[Account]> {
    file.accounts.as_deref().context("that is a peer's extract: give the whole folder")
}

/// The keys of the genesis accounts of the reference ledger `id`, and the rest of its opening.
/// `suspense_key` gives the key of the suspense account, from its number.
pub fn genesis(
    (file, digest): &(Succession, Digest),
    dir: &NetworkDir,
    id: LedgerId,
    suspense_key: impl FnOnce(u64) -> Result<VerifyingKey>,
) -> Result<(Vec<u8>, Opening)> {
    let (all, register) = (accounts(file)?, dir.network().register());
    let not_reference = "the file is not a reference ledger's: add `--kind postgres`";
    let number = |it: &Account| AccountId::from_address(&it.address).context(not_reference);
    let genesis_accounts = all.iter().take_while(|it| it.sponsor.is_none());
    let keys = genesis_accounts.map(|it| it.key.map(|key| key.0)).collect::<Option<Vec<_>>>();
    let keys = keys.context(not_reference)?.into_flattened();
    let mut config =
        LedgerConfig::new((**dir.network().genesis()).clone(), id, keys.clone().into());
    config.state_bytes = dir.network().file().parameters.state_bytes;

    let mut opening = Opening { file: *digest, ..Opening::default() };
    let suspense_name = AccountAddress::new(SUSPENSE_ACCOUNT.as_bytes())?;
    let first_carried = config.accounts() + config.contracts.len() as u64;
    for (slot, account) in (0..).zip(all) {
        let (number, sponsor) = (number(account)?, AccountId(account.sponsor.unwrap_or_default()));
        ensure!(slot >= first_carried || number.0 == slot, "the file lacks account {slot}");
        opening.accounts.extend((slot >= first_carried).then_some(CarriedAccount {
            number,
            key: account.key,
            sponsor,
        }));
        opening.names.extend(
            account.names.iter().filter(|it| **it != suspense_name).map(|it| (*it, number.0)),
        );
        for (asset, amount) in &account.balances {
            opening.balances.push((number, register.parse_asset(asset)?, amount.unsigned_abs()));
        }
    }
    let suspense = Opening::number_after(number(all.last().context(not_reference)?)?);
    let key = Some(suspense_key(suspense.0)?);
    opening.accounts.push(CarriedAccount { number: suspense, key, sponsor: AccountId(0) });
    opening.names.push((suspense_name, suspense.0));
    for (asset, total) in file.totals.iter().filter(|it| it.1.suspense != 0) {
        let (asset, amount) = (register.parse_asset(asset)?, total.suspense.unsigned_abs());
        match total.suspense > 0 {
            true => opening.balances.push((suspense, asset, amount)),
            false => opening.deficits.push((asset, amount)),
        }
    }
    ensure!(
        opening.fits(&config, register.asset_count()),
        "the file's accounts do not fit a ledger of this network"
    );
    Ok((keys, opening))
}

#[derive(clap::Args)]
pub struct PostArgs {
    /// The folder that `ledger succeed` wrote
    file: PathBuf,
    /// The owner's URL of the successor's database, whose books are empty
    #[arg(long, value_name = "URL")]
    database: String,
}

/// `tidewater ledger post`.
pub fn post(args: PostArgs, out: Output) -> Result<ExitCode> {
    let (file, digest) = succession_file::read(&args.file)?;
    let balance = |account: &[u8], asset: &String, minor| OpeningBalance {
        account: account.into(),
        asset: asset.clone(),
        amount: report::decimal(&file, asset, minor),
    };
    let mut balances = Vec::new();
    for account in accounts(&file)? {
        let held = account.balances.iter().filter(|it| *it.1 != 0);
        balances.extend(held.map(|(asset, amount)| balance(&account.address, asset, *amount)));
    }
    let suspense = file.totals.iter().filter(|it| it.1.suspense != 0);
    balances.extend(
        suspense.map(|(asset, it)| balance(SUSPENSE_ACCOUNT.as_bytes(), asset, it.suspense)),
    );
    let (database, digest) = (Database::new(&args.database)?, digest.to_string());
    let is_new = block_on(async {
        // In any other ledger's books these balances would be money from nowhere.
        if let Some(ledger) = EndedDatabase::open(&database).await?.ledger {
            ensure!(
                ledger == file.successor,
                "{database} is ledger {ledger}'s, and {} needs a new one",
                file.successor
            );
        }
        Ok(give_opening_balances(&database, &file.ended, &digest, &balances).await?)
    })?;
    let text = match is_new {
        true => format!(
            "Gave {database} {} opening balances. Its agent posts them once {} is admitted. One whose account is not open waits in tidewater_private.unposted.",
            balances.len(),
            file.successor
        ),
        false => format!("Nothing was changed, because {database} has that file already."),
    };
    out.result(&json!({ "balances": balances.len(), "is_new": is_new }), text)
        .map(|()| ExitCode::SUCCESS)
}
