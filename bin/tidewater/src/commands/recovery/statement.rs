//! Reads a statement's file, and checks its accounts against the ledgers (limits.md, "Lost transfers").

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use tidewater_governance::{Statement, check_eras};
use tidewater_ledger_client::{Client, Error};
use tidewater_net::Network;
use tidewater_protocol::{AccountAddress, Era, Lane, LedgerId, LostTransfer, Sequence};

use super::owed::debited_from;
use crate::address::Address;
use crate::connection::retry;
use crate::sender::is_transient;

const CONCURRENT_READS: usize = 32;

/// What the restores of a lane's source have lost of it.
pub struct OutboundLosses {
    /// For each restore, the last one first: where the lane ended in its backup, and the era that it began.
    pub restores: Vec<((Era, Sequence), Era)>,
    /// The transfers that have been debited again.
    pub debited: Vec<LostTransfer>,
}

/// Reads the losses of `lane`, whose source is in `live_era`. Fails if a line of `statement` fits two.
pub async fn outbound_losses(
    statement: &Statement,
    lane: Lane,
    live_era: Era,
    client: &Client,
    timeout: Duration,
) -> Result<OutboundLosses> {
    let read = async || client.lost_transfers(lane.source, lane.destination, u64::MAX).await;
    let page = retry(timeout, is_transient, read).await?;
    let first = page.earlier.first().map_or(page.sent, |it| it.sent);
    let debited = debited_from(first, lane, client, timeout).await?.transfers;
    let mut restores = vec![(page.sent, live_era)];
    restores.extend(page.earlier.iter().map(|it| (it.sent, it.new_era)));
    if !page.earlier.is_empty() {
        check_eras(statement, lane, &debited, |sequence| {
            let losing = restores.iter().filter(move |((_, sent), _)| sequence >= *sent);
            losing.flat_map(|((backup_era, _), new_era)| backup_era.0..new_era.0).map(Era)
        })?;
    }
    Ok(OutboundLosses { restores, debited })
}

/// Reads the statement of payments from `source` in `file`, for an order of the `restored` ledger.
pub async fn load(
    file: &Path,
    source: LedgerId,
    restored: LedgerId,
    network: &Network,
    client: &Client,
    timeout: Duration,
) -> Result<Statement> {
    let read = async {
        let mut statement = Statement::parse(&read_text(file)?, source, network.register())?;
        let mut to_check = BTreeMap::new();
        for payment in statement.payments_mut() {
            let (line, lane) = (payment.line, payment.message.lane);
            let in_line = || format!("in line {line}");
            let sender = resolve(lane.source, &payment.sender, network).with_context(in_line)?;
            let payee = resolve(lane.destination, &payment.payee, network).with_context(in_line)?;
            // A reference ledger's messages name their sender by its number.
            payment.sender = sender.map_or(payment.sender, |it| it.account.address());
            for it in [sender, payee].into_iter().flatten().filter(|it| it.ledger == restored) {
                to_check.entry((it.account, payment.is_of_lost_account)).or_insert(line);
            }
        }
        let checks = stream::iter(to_check).map(async |((account, is_lost), line)| {
            let checked = check(Address { ledger: restored, account }, is_lost, client, timeout);
            checked.await.with_context(|| format!("in line {line}"))
        });
        checks.buffered(CONCURRENT_READS).try_collect::<()>().await?;
        anyhow::Ok(statement)
    };
    read.await.with_context(|| format!("nothing was signed for the statement {}", file.display()))
}

fn read_text(file: &Path) -> Result<String> {
    let mut bytes = Vec::new();
    File::open(file)?.take(Statement::MAX_BYTES as u64 + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() <= Statement::MAX_BYTES, "it is over {} MiB", Statement::MAX_BYTES >> 20);
    String::from_utf8(bytes).context("save it as UTF-8")
}

/// The account that `address` names on a reference ledger. A connector's accounts are known only to
/// its owner, to whom the ledger lists each lost payment until it is debited.
pub fn resolve(
    ledger: LedgerId,
    address: &AccountAddress,
    network: &Network,
) -> Result<Option<Address>> {
    let is_reference = network.register().is_reference(ledger);
    is_reference.then(|| Address::resolve(ledger, address, network)).transpose()
}

/// Fails unless the restored ledger has `address` as an account that holds value, or lacks it and the
/// statement says that it `is_lost`.
async fn check(address: Address, is_lost: bool, client: &Client, timeout: Duration) -> Result<()> {
    let read = async || client.account(address.ledger, address.account).await;
    match retry(timeout, is_transient, read).await {
        Ok(_) if is_lost => bail!("{address} exists, so it is no lost account"),
        Ok(found) => ensure!(found.key.is_some(), "{address} is a contract, and holds nothing"),
        Err(Error::UnknownAccount(..)) => ensure!(
            is_lost,
            "there is no account {address}. If it was opened after the backup, write `yes` in a column `lost_account`"
        ),
        Err(error) => return Err(error.into()),
    }
    Ok(())
}
