//! Pays a file from a PostgreSQL ledger. A row's id is its idempotency key, so the database pays it once.

use std::collections::HashMap;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use tidewater_deploy::NetworkDir;
use tidewater_payment_file::{Outcome, Payment, Status};
use tidewater_postgres::tokio_postgres::error::SqlState;
use tidewater_postgres::tokio_postgres::{self, Client, Row};
use tidewater_postgres::{Database, Error, Login};
use tidewater_protocol::{AccountAddress, LedgerId, Register};
use tokio::time::{sleep, timeout};

use crate::commands::postgres::parse_database;
use crate::connection::POLL_INTERVAL;
use crate::names;

/// The rows of one transaction. Small sets let the agent send the first while the rest are debited.
const SET_ROWS: usize = 5000;
/// A commit must wait for the standby, and a repeat must see what a concurrent run has committed.
const SETTINGS: &str = "
    set default_transaction_isolation = 'read committed'; set jit = off;
    select set_config('synchronous_commit', 'on', false) where current_setting('synchronous_commit') <> 'remote_apply'";
const STATUSES: &str = "
    select id, status, sent_at, concat_ws(': ', reason, detail),
           coalesce(destination || '/' || sequence || coalesce('@' || nullif(era, 0), ''), '')
    from tidewater.sends where id = any ($1)";

#[derive(clap::Args)]
#[group(id = "database_options")]
#[command(next_help_heading = "From a database")]
pub struct Args {
    /// The connection string of a login that may pay from the account. The password may be in
    /// PGPASSWORD [default on a local network: its application's]
    #[arg(long, env = "TIDEWATER_DATABASE", hide_env_values = true, value_name = "URL")]
    database: Option<String>,

    /// Require TLS, and trust only the certificate authorities in this PEM file
    #[arg(long, value_name = "FILE")]
    ca_file: Option<PathBuf>,

    /// The function that pays a set, with the arguments and results of tidewater.pay_many
    #[arg(long, value_name = "NAME", default_value = "ledger.pay_many")]
    function: String,
}

/// A send that has not been seen to end.
struct Awaited {
    row: usize,
    send: i64,
    /// When the statement that asked for it began. An earlier statement's send has another `sent_at`.
    asked_at: SystemTime,
}

pub async fn pay(
    args: &super::Args,
    dir: &NetworkDir,
    (ledger, account): (LedgerId, AccountAddress),
    payments: &[Payment],
    progress: &ProgressBar,
) -> Result<Vec<Outcome>> {
    let (source, limit) = (names::ledger(ledger), args.timeout);
    let client = locate(&args.database, dir, ledger)?.connect().await?;
    answer(limit, client.batch_execute(SETTINGS)).await?;
    let peer = "select from tidewater.ledgers where name = $1";
    let is_own = answer(limit, client.query(peer, &[&source])).await?.is_empty();
    ensure!(is_own, "this database is not that of ledger {source}");
    let function = &args.database.function;
    let function = answer(limit, client.query_one("select $1::text::regproc::text", &[function]))
        .await
        .context("name the function that pays a set with --function")?;
    let statement = format!(
        "select id, error_code, error, statement_timestamp() from {}(array(
             select tidewater.request(key, $1, destination, recipient, asset, amount::numeric, reference)
             from unnest($2::text[], $3::text[], $4::text[], $5::text[], $6::text[], $7::text[])
                  with ordinality given (key, destination, recipient, asset, amount, reference, place)
             order by place))
         order by index",
        function.try_get::<_, &str>(0)?
    );

    super::begin_to_send()?;
    let (register, sender) = (dir.network().register(), sql_text(&account));
    let (mut outcomes, mut awaited) = (Vec::new(), Vec::new());
    for set in payments.chunks(SET_ROWS) {
        let results = answer(limit, pay_set(&client, &statement, &sender, set, register)).await?;
        ensure!(results.len() == set.len(), "the function did not return a result for each row");
        for result in results {
            let Some(send) = result.try_get(0)? else {
                let status = status_of_error(&SqlState::from_code(result.try_get(1)?));
                outcomes.push(Outcome::new(status, result.try_get::<_, &str>(2)?));
                continue;
            };
            awaited.push(Awaited { row: outcomes.len(), send, asked_at: result.try_get(3)? });
            outcomes.push(Outcome::new(Status::Pending, ""));
        }
        progress.tick();
    }

    progress.set_position((outcomes.len() - awaited.len()) as u64);
    let mut moved_at = Instant::now();
    loop {
        let is_last_look = moved_at.elapsed() > limit;
        for set in awaited.chunks(SET_ROWS) {
            let sends = Vec::from_iter(set.iter().map(|it| it.send));
            let rows = answer(limit, client.query(STATUSES, &[&sends])).await?;
            let rows = rows.iter().map(|row| Ok((row.try_get(0)?, row)));
            let rows = rows.collect::<Result<HashMap<i64, _>>>()?;
            for Awaited { row, send, asked_at } in set {
                let outcome = outcome(rows.get(send).copied(), *asked_at, &source)?;
                if outcome != outcomes[*row] {
                    (outcomes[*row], moved_at) = (outcome, Instant::now());
                }
                progress.inc(u64::from(outcomes[*row].status != Status::Pending));
            }
            // Sends end in their order, so reading on would only take the server's time from the agent.
            if !is_last_look && set.iter().any(|it| outcomes[it.row].status == Status::Pending) {
                break;
            }
        }
        awaited.retain(|it| outcomes[it.row].status == Status::Pending);
        if awaited.is_empty() || is_last_look && moved_at.elapsed() > limit {
            return Ok(outcomes);
        }
        sleep(POLL_INTERVAL).await;
    }
}

fn locate(args: &Args, dir: &NetworkDir, ledger: LedgerId) -> Result<Database> {
    match &args.database {
        Some(url) => parse_database(url, args.ca_file.clone()),
        None => {
            let local = || anyhow::Ok(dir.local()?.database(ledger)?.database(Login::App)?);
            local().ok().context("name the ledger's database with --database")
        }
    }
}

async fn answer<T>(
    limit: Duration,
    call: impl Future<Output = Result<T, tokio_postgres::Error>>,
) -> Result<T> {
    let answer = timeout(limit, call).await.ok();
    Ok(answer
        .with_context(|| format!("the database gave no answer in {limit:?}"))?
        .map_err(Error::from)?)
}

/// Pays a set in one transaction, and returns once that has committed.
async fn pay_set(
    client: &Client,
    statement: &str,
    sender: &str,
    set: &[Payment],
    register: &Register,
) -> Result<Vec<Row>, tokio_postgres::Error> {
    let column = |cell: &dyn Fn(&Payment) -> String| Vec::from_iter(set.iter().map(cell));
    let keys = column(&|it| it.id.clone());
    let ledgers = column(&|it| register.ledger_name(it.to.0));
    let recipients = column(&|it| sql_text(&it.to.1));
    let assets = column(&|it| register.asset_name(it.asset));
    let amounts = column(&|it| register.decimal(it.asset, it.amount).to_string());
    let references = column(&|it| sql_text(it.reference.as_bytes()));
    client
        .query(statement, &[&sender, &keys, &ledgers, &recipients, &assets, &amounts, &references])
        .await
}

/// Bytes as the schema takes them: as text, or else in hexadecimal after `\x`.
fn sql_text(bytes: &[u8]) -> String {
    match str::from_utf8(bytes) {
        Ok(text) if !text.starts_with("\\x") && !text.contains('\0') => text.into(),
        _ => format!("\\x{}", hex::encode(bytes)),
    }
}

/// The status of a row for which `pay_many` has returned an error.
fn status_of_error(code: &SqlState) -> Status {
    match *code {
        SqlState::UNIQUE_VIOLATION => Status::Conflict,
        // The gate is shut. A backup that awaits its replay has forgotten keys that were paid.
        SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE => Status::Pending,
        // These come before the key is looked up, so an earlier run may have paid it.
        SqlState::INSUFFICIENT_PRIVILEGE | SqlState::INVALID_PARAMETER_VALUE => Status::Unknown,
        _ => Status::Failed,
    }
}

/// The outcome in a row of [`STATUSES`].
fn outcome(row: Option<&Row>, asked_at: SystemTime, source: &str) -> Result<Outcome> {
    let Some(row) = row else {
        let reason = "it was sent before, and its record is pruned or hidden from this login";
        return Ok(Outcome { is_repeat: true, ..Outcome::new(Status::Unknown, reason) });
    };
    let status = match row.try_get(1)? {
        "waiting" | "sent" => Status::Pending,
        "delivered" => Status::Delivered,
        "refused" | "returned" => Status::Refused,
        _ => Status::Unknown,
    };
    let message = match row.try_get(4)? {
        "" => String::new(),
        rest => format!("{source}/{rest}"),
    };
    let is_repeat = row.try_get::<_, SystemTime>(2)? != asked_at;
    Ok(Outcome { status, is_repeat, message, reason: row.try_get(3)? })
}
