//! Reads a PostgreSQL ledger's own tables, in one snapshot and as an application with the least
//! privileges. Each row is reduced to the summary of the message that it stands for.

use std::pin::pin;

use anyhow::{Context, Result};
use futures::TryStreamExt;
use tidewater_ledger_state::{Body, Content, MessageError};
use tidewater_net::Network;
use tidewater_postgres::{
    Database,
    tokio_postgres::{Client, Row},
};
use tidewater_protocol::{Checkpoint, Encode, Height, LedgerId, Register, Sequence};

use super::{Kind, MessageSummary};
use crate::{database, record::Fingerprint};

/// Both queries of messages begin with these columns.
const MESSAGE: &str =
    "sender, recipient, asset, trim_scale(amount * 10::numeric ^ decimals)::text, reference";
const ASSETS: &str = "left join tidewater.assets on name = asset";

/// The differences between the postings and those that the sends and the applied effects call for.
const POSTINGS: &str = "
    with due (send, debit, credit, asset, amount) as (
        select id, sender, 'clearing:' || destination, asset, amount from tidewater.sends where asset is not null
        union all
        select send, 'clearing:' || source, recipient, asset, amount from tidewater.received
        where refusal is null and amount > 0
    ), posted as (
        select send, debit, credit, asset, amount from ledger.entries where debit <> 'equity:deposits'
    )
    select 'lacks the posting ' || it::text from (table due except all table posted) it
    union all
    select 'has no cause for the posting ' || it::text from (table posted except all table due) it";

/// What a database holds, or a chain.
#[derive(Clone, Debug, Default)]
pub struct Tables {
    /// The rows of `tidewater.sends`, in the order of their keys.
    pub sends: Vec<SendRow>,
    /// The transfers, notices and refunds in `tidewater.received`, in the order of their application.
    pub received: Vec<ReceivedRow>,
    /// By account and then asset, in minor units.
    pub balances: Vec<u128>,
    /// Each posting and balance that is wrong in itself, as the end of a sentence.
    pub discrepancies: Vec<String>,
    /// Whether a send that was delivered has no outcome, as on a chain.
    pub shows_only_refusals: bool,
    /// On a chain, each genesis account's number, by the `address_key` of its address.
    pub numbers: Vec<(u64, u64)>,
    /// On a chain, the checkpoint of each delivery.
    pub checkpoints: Vec<Checkpoint>,
}

/// A send, with what the database says became of it.
#[derive(Clone, Copy, Debug)]
pub struct SendRow {
    /// The transaction and the place in it, if a load made the idempotency key.
    pub key: Option<(Fingerprint, usize)>,
    /// The send's id.
    pub id: i64,
    /// Where it goes.
    pub destination: LedgerId,
    /// The message that the row asks for.
    pub message: MessageSummary,
    /// Its number, if it has become a message.
    pub sequence: Option<Sequence>,
    /// Whether it was delivered or refused, if the database knows.
    pub outcome: Option<Result<(), MessageError>>,
}

/// A message that the agent gave to the ledger.
#[derive(Clone, Copy, Debug)]
pub struct ReceivedRow {
    /// The step that applied it.
    pub height: Height,
    /// The ledger that sent it.
    pub source: LedgerId,
    /// Its number.
    pub sequence: Sequence,
    /// The message. For a refund, the row has only the recipient, the asset and the amount.
    pub message: MessageSummary,
    /// Why the ledger refused it, if it did.
    pub refusal: Option<MessageError>,
}

impl Tables {
    /// Reads the database of `ledger` at `url`.
    pub(super) async fn read(network: &Network, ledger: LedgerId, url: &str) -> Result<Self> {
        let (client, register) = (Database::new(url)?.connect().await?, network.register());
        let begin = "begin isolation level repeatable read read only; set local work_mem = '256MB'";
        client.batch_execute(begin).await?;
        let named = |row: &Row| register.find_ledger(row.get(5)).context("an unknown ledger");
        let sequence = |number: i64| Sequence(number.cast_unsigned());
        let mut tables = Self::default();

        let columns = "destination, sequence, reason, id, key, status, floor(extract(epoch from expires_at) * 1000)::bigint";
        each_row(
            &client,
            &format!("select {MESSAGE}, {columns} from tidewater.sends {ASSETS}"),
            |row| {
                tables.sends.push(SendRow {
                    key: database::parse_key(row.get(9)),
                    id: row.get(8),
                    destination: named(row)?,
                    message: summary(
                        register,
                        row,
                        row.get::<_, Option<i64>>(11).map(i64::cast_unsigned),
                    )?,
                    sequence: row.get::<_, Option<_>>(6).map(sequence),
                    outcome: match row.get(10) {
                        "delivered" => Some(Ok(())),
                        "refused" => Some(Err(database::refusal(row.try_get(7)?))),
                        _ => None,
                    },
                });
                Ok(())
            },
        )
        .await?;
        tables.sends.sort_unstable_by_key(|row| row.key);

        let query = format!(
            "select {MESSAGE}, source, sequence, refusal, step, kind from tidewater.received {ASSETS}
             where kind in ('transfer', 'notice', 'refund') order by step, index"
        );
        each_row(&client, &query, |row| {
            let mut message = summary(register, row, None)?;
            if row.get::<_, &str>(9) == "refund" {
                message.kind = Kind::Refund;
            }
            tables.received.push(ReceivedRow {
                height: Height(row.get::<_, i64>(8).cast_unsigned()),
                source: named(row)?,
                sequence: sequence(row.try_get(6)?),
                message,
                refusal: row.get::<_, Option<_>>(7).map(database::refusal),
            });
            Ok(())
        })
        .await?;

        tables.discrepancies =
            client.query(POSTINGS, &[]).await?.iter().map(|row| row.get(0)).collect();
        tables.read_balances(&client, network, ledger).await?;
        Ok(tables)
    }

    async fn read_balances(
        &mut self,
        client: &Client,
        network: &Network,
        ledger: LedgerId,
    ) -> Result<()> {
        let (entry, register) =
            (network.ledger(ledger).context("no such ledger")?, network.register());
        let assets = register.asset_count();
        let query = format!(
            "select account, asset, trim_scale(balance * 10::numeric ^ coalesce(decimals, 0))::text
             from ledger.balances {ASSETS}"
        );
        each_row(client, &query, |row| {
            let (account, asset, balance): (&str, &str, &str) =
                (row.get(0), row.get(1), row.get(2));
            // A name is an account of its own here, and counts with the number that it stands for.
            let alias = || entry.addresses.get(&account.parse().ok()?).map(|&it| it as u32);
            let place = account.parse::<u32>().ok().or_else(alias).zip(register.find_asset(asset));
            match place
                .map(|(number, asset)| number as usize * assets + asset.index())
                .zip(balance.parse::<u128>().ok())
            {
                Some((place, balance)) => {
                    self.balances.resize(self.balances.len().max(place + 1), 0);
                    self.balances[place] += balance;
                }
                None => self
                    .discrepancies
                    .push(format!("gives {account} {balance} minor units of {asset}")),
            }
            Ok(())
        })
        .await
    }

    /// The send with this key.
    pub fn send(&self, key: (Fingerprint, usize)) -> Option<&SendRow> {
        self.sends.get(self.sends.binary_search_by_key(&Some(key), |row| row.key).ok()?)
    }
}

async fn each_row(
    client: &Client,
    query: &str,
    mut read: impl FnMut(&Row) -> Result<()>,
) -> Result<()> {
    let mut rows = pin!(client.query_raw(query, None::<i64>).await?);
    while let Some(row) = rows.try_next().await? {
        read(&row)?;
    }
    Ok(())
}

/// Summarizes the transfer or notice that a row's [`MESSAGE`] columns describe.
fn summary(register: &Register, row: &Row, expires_ms: Option<u64>) -> Result<MessageSummary> {
    let [from, to, data] = [0, 1, 4].map(|column| bytes(row.get(column)));
    let content = match row.get::<_, Option<&str>>(2) {
        None => Content::Notice { text: &data },
        Some(name) => Content::Transfer {
            asset: register.find_asset(name).context("an unknown asset")?,
            amount: row.try_get::<_, &str>(3)?.parse().context("an invalid amount")?,
            reference: &data,
        },
    };
    anyhow::ensure!(
        from.len().max(to.len()) <= tidewater_protocol::MAX_ADDRESS,
        "an invalid address"
    );
    Ok(MessageSummary::of(&Body { from: &from, to: &to, expires_ms, content }.to_bytes()))
}

/// The bytes that a text stands for: those of a literal such as `\x00ff`, or else its UTF-8.
fn bytes(text: &str) -> Vec<u8> {
    text.strip_prefix("\\x").and_then(|digits| hex::decode(digits).ok()).unwrap_or(text.into())
}
