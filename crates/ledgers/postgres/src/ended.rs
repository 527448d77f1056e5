//! Reads the books of a database whose ledger has ended (succession.md). It needs the owner's login, and
//! changes nothing.

use std::collections::BTreeSet;

use tidewater_connector::api::StepResult;
use tokio_postgres::{Client, Row};

use crate::encoding::step_result;
use crate::schema::check_version;
use crate::{Database, Error};

/// The query for the balances of the example ledger. Accounts that hold nothing have a null asset.
pub const EXAMPLE_BALANCES: &str = "select address, asset, balance from ledger_private.accounts \
    left join ledger_private.balances on account = address";

/// The views hide a step's credits until the watermark has reached it, and the agent's state has them.
/// The transaction is never committed.
const BEGIN: &str = "
    begin isolation level repeatable read;
    insert into tidewater_private.watermark values (9223372036854775807)";

const LAST_STEP: &str =
    "select r.* from tidewater_private.last_step s, tidewater_private.result(s) r";

/// What the relay has credited or debited, and the books have yet to show.
const NOT_IN_BOOKS: &str = "
    select case kind when 'debit' then sender else recipient end, asset, case kind when 'debit' then -amount else amount end
    from tidewater_private.unposted where asset is not null
    union all
    select s.sender, s.asset, s.amount from tidewater_private.sends s
    where s.id in (select send from tidewater_private.pending_returns)";

/// The owner must assign the value of these by hand, and nothing records whether it has.
const REFUSED_RETURNS: &str = "
    select r.send, tidewater_private.to_bytes(r.recipient), r.asset, round(r.amount * 10::numeric ^ a.decimals)::text
    from tidewater_private.received r join tidewater_private.assets a on a.name = r.asset collate \"C\"
    where r.kind = 'return' and r.refusal is not null order by r.send";

const UNNUMBERED: &str = "
    select s.id, s.key, tidewater_private.to_bytes(s.sender), s.destination, s.recipient, coalesce(s.asset, ''),
           coalesce(round(s.amount * 10::numeric ^ a.decimals), 0)::text, tidewater_private.to_bytes(s.reference)
    from tidewater_private.all_sends s left join tidewater_private.assets a on a.name = s.asset
    where s.status = 'waiting' and s.id not in (select send from tidewater_private.pending_returns) order by s.id";

/// One moment of an ended ledger's database.
pub struct EndedDatabase {
    client: Client,
    /// The name of its ledger, unless no agent has opened it.
    pub ledger: Option<String>,
    /// The result of its last step.
    pub last_step: StepResult,
}

/// An amount in minor units, or an account that holds nothing.
pub struct Holding {
    /// The account's address.
    pub account: Vec<u8>,
    /// The asset and the amount.
    pub value: Option<(String, i128)>,
    /// An asset that the network lacks, and the amount in its own units.
    pub unknown: Option<(String, String)>,
}

/// A send that was debited, and of which the database has neither a number nor an outcome.
pub struct UnnumberedSend {
    /// Its id.
    pub id: u64,
    /// Its idempotency key.
    pub key: String,
    /// Its sender's address.
    pub sender: Vec<u8>,
    /// Its destination.
    pub destination: String,
    /// Its recipient.
    pub recipient: String,
    /// Its asset, or nothing for a notice.
    pub asset: String,
    /// Its amount in minor units.
    pub amount: i128,
    /// Its reference.
    pub reference: Vec<u8>,
}

/// A send that never left, and whose return the owner's function has refused.
pub struct UnassignedReturn {
    /// The send's id.
    pub send: u64,
    /// Its sender's address.
    pub sender: Vec<u8>,
    /// Its asset.
    pub asset: String,
    /// Its amount in minor units.
    pub amount: i128,
}

impl EndedDatabase {
    /// Connects, and begins the one transaction in which everything is read.
    pub async fn open(database: &Database) -> Result<Self, Error> {
        let client = database.connect().await?;
        check_version(&client).await?;
        let begun = client.batch_execute(BEGIN).await.map_err(Error::from);
        begun.map_err(|it| {
            it.context(format_args!("cannot read {database} as its ledger's owner"))
        })?;
        let ledger = client.query_one("select ledger from tidewater_private.lease", &[]).await?;
        let last_step = step_result(&client.query_one(LAST_STEP, &[]).await?)?;
        Ok(Self { client, ledger: ledger.try_get(0)?, last_step })
    }

    /// Makes known the assets that the network has added since the copy, with their decimals. The books
    /// may have held them before that.
    pub async fn add_assets(&self, assets: &[(String, u8)]) -> Result<(), Error> {
        let statement = "insert into tidewater_private.assets (name, decimals, home) \
            values ($1, $2, '') on conflict do nothing";
        for (name, decimals) in assets {
            self.client.execute(statement, &[name, &i32::from(*decimals)]).await?;
        }
        Ok(())
    }

    /// The rows of the owner's `query`, which gives an account, an asset and a balance in that asset's own
    /// units, together with what is owed to or by each account outside the books.
    pub async fn holdings(&self, query: &str) -> Result<Vec<Holding>, Error> {
        let query = query.trim().trim_end_matches(';');
        let statement = format!(
            "select tidewater_private.to_bytes(account), a.name, trim_scale(amount * 10::numeric ^ a.decimals)::text,
                    case when a.name is null and amount <> 0 then coalesce(h.asset, '') end, trim_scale(amount)::text
             from (select account::text, asset::text, amount::numeric from ({query}\n) books (account, asset, amount)
                   union all
                   select coalesce(tidewater_private.find_account(account), account), asset, amount
                   from ({NOT_IN_BOOKS}) owed (account, asset, amount)) h
             left join tidewater_private.assets a on a.name = h.asset collate \"C\" and h.amount is not null
             order by 1, 4, 5"
        );
        let rows = self.client.query(&statement, &[]).await.map_err(Error::from);
        let rows =
            rows.map_err(|it| it.context(format_args!("cannot read the balances with `{query}`")))?;
        let holding = |row: &Row| {
            let asset: Option<String> = row.try_get(1)?;
            let value = asset.map(|it| Ok::<_, Error>((it, minor_units(row, 2)?))).transpose()?;
            let unknown = row.try_get::<_, Option<_>>(3)?.zip(row.try_get(4)?);
            Ok(Holding { account: row.try_get(0)?, value, unknown })
        };
        rows.iter().map(holding).collect()
    }

    /// The sends that wait, or that the agent has taken and not reported on.
    pub async fn unnumbered_sends(&self) -> Result<Vec<UnnumberedSend>, Error> {
        let send = |row: &Row| {
            Ok(UnnumberedSend {
                id: row.try_get::<_, i64>(0)?.cast_unsigned(),
                key: row.try_get(1)?,
                sender: row.try_get(2)?,
                destination: row.try_get(3)?,
                recipient: row.try_get(4)?,
                asset: row.try_get(5)?,
                amount: minor_units(row, 6)?,
                reference: row.try_get(7)?,
            })
        };
        self.client.query(UNNUMBERED, &[]).await?.iter().map(send).collect()
    }

    /// The returns that the books have refused. [`Self::holdings`] leaves them out.
    pub async fn refused_returns(&self) -> Result<Vec<UnassignedReturn>, Error> {
        let refused = |row: &Row| {
            Ok(UnassignedReturn {
                send: row.try_get::<_, i64>(0)?.cast_unsigned(),
                sender: row.try_get(1)?,
                asset: row.try_get(2)?,
                amount: minor_units(row, 3)?,
            })
        };
        self.client.query(REFUSED_RETURNS, &[]).await?.iter().map(refused).collect()
    }

    /// Each of `addresses` that is another spelling of an account, with that account's address.
    pub async fn spellings(
        &self,
        addresses: &BTreeSet<&str>,
    ) -> Result<Vec<(String, String)>, Error> {
        let statement = "select address, account from unnest($1::text[]) address, \
            tidewater_private.find_account(address) account where account <> address";
        let addresses = Vec::from_iter(addresses.iter().filter(|it| !it.contains('\0')));
        let rows = self.client.query(statement, &[&addresses]).await?;
        rows.iter().map(|row| Ok((row.try_get(0)?, row.try_get(1)?))).collect()
    }
}

fn minor_units(row: &Row, column: usize) -> Result<i128, Error> {
    let text: &str = row.try_get(column)?;
    let amount = text.parse().ok().filter(|it: &i128| it.unsigned_abs() < 1 << 100);
    amount.ok_or_else(|| {
        Error::Misconfigured(format!("an amount of {text} minor units is too large, or not whole"))
    })
}
