//! Signs a transaction for an account, sends it, and waits until it is final.
//!
//! The nonce is the account's next, so that there is no gap. It changes only on proof that another
//! transaction has used it. A nonce works once, so repeating a command with the same `--nonce`
//! never pays twice, and reports what the first run did.
//!
//! A transaction expires when the command stops waiting for it, so none takes effect long after its
//! sender gave up. Sending the same bytes after the deadline yields a receipt in either case.

use std::fs::{File, TryLockError};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use tidewater_connector::LedgerError;
use tidewater_deploy::NetworkDir;
use tidewater_ledger_client::{Accepted, Client, Error, TransactionId};
use tidewater_ledger_rpc::pb::Declined;
use tidewater_ledger_state::{
    Action, Body, LedgerEvent, Receipt, Transaction, TransactionEvent, TransactionResult,
};
use tidewater_net::keyfile;
use tidewater_protocol::SigningKey;
use tokio::time::timeout;

use crate::address::Address;
use crate::connection::{retry, seconds};
use crate::deadline::Deadline;
use crate::names;

#[derive(clap::Args)]
pub struct Sender {
    /// The account that signs, as LEDGER/ADDRESS [default for `send` on a local network: account 0
    /// of the first reference ledger that is not the destination]
    #[arg(long, value_name = "ACCOUNT", display_order = 0)]
    pub from: Option<String>,

    /// The account's key file [default: its key in the network's faucet]
    #[arg(long, value_name = "FILE", requires = "from", display_order = 90)]
    key: Option<PathBuf>,

    /// The nonce to use. Repeating a command with the same one never pays twice [default: the account's next]
    #[arg(long, display_order = 91)]
    nonce: Option<u64>,

    /// The transaction expires after this many seconds, or at this Unix time in milliseconds
    /// [default: the timeout, or none with --nonce]
    #[arg(long, value_name = "SECONDS|@UNIX_MS", value_parser = Deadline::parse, display_order = 93)]
    deadline: Option<Deadline>,

    /// How long to wait for each answer
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = seconds, display_order = 92)]
    pub timeout: Duration,
}

/// A transaction that is final and took effect.
pub struct Sent {
    pub id: TransactionId,
    pub nonce: u64,
    pub accepted: Accepted,
}

impl Sender {
    /// The account that `--from` names.
    pub fn account(&self, dir: &NetworkDir) -> Result<Address> {
        let text = self.from.as_ref().context("name the account that signs with --from")?;
        Address::parse(text, dir.network())
    }

    pub async fn send(&self, dir: &NetworkDir, client: &Client, action: Action) -> Result<Sent> {
        let from @ Address { ledger, account } = self.account(dir)?;
        let key = match &self.key {
            Some(file) => keyfile::read_signing_key(file)?,
            None => faucet_key(dir, from)
                .map_err(|why| anyhow!("{why}. Name the account's key with --key"))?,
        };
        let _lock =
            if self.nonce.is_none() { Some(self.lock_account(from, dir).await?) } else { None };
        let wallet = async || client.wallet(ledger, account, key.clone()).await;
        let mut wallet = retry(self.timeout, is_transient, wallet).await?;
        wallet.nonce = self.nonce.unwrap_or(wallet.nonce);
        let mut losses = 0;
        loop {
            let deadline_ms = self.deadline_ms(from, client).await?;
            let transaction = wallet.sign_with_deadline(action.clone(), deadline_ms)?;
            let (id, nonce) = (TransactionId::of(&transaction), transaction.nonce());
            let name = names::transaction(id);
            let undecided = |_| {
                let deadline =
                    deadline_ms.map(|it| format!(" --deadline @{it}")).unwrap_or_default();
                anyhow!(
                    "cannot tell after {:?} whether the transaction is final, or will be. To see why, \
                     run `tidewater status {name}`. To learn how it ends, repeat the command with \
                     --nonce {nonce}{deadline}: that never pays twice",
                    self.timeout
                )
            };
            let note = |limit: String| {
                use std::io::Write;
                let limit = limit.replace(char::is_control, "");
                _ = writeln!(std::io::stderr(), "The transaction waits, because {limit}.");
            };
            let sending =
                timeout(self.timeout, client.send_noting_limits(transaction.clone(), note));
            let used = match sending.await.map_err(undecided)? {
                Err(used @ Error::Invalid(Declined::NonceUsed, _)) => used,
                Err(rejected @ Error::Failed(_)) => {
                    let why = rejected.explain(&names::register());
                    bail!("{why}. It had no effect. For a proof: tidewater proof {name}")
                }
                accepted => return Ok(Sent { id, nonce, accepted: accepted? }),
            };
            let rival =
                retry(self.timeout, is_transient, async || client.rival(&transaction).await);
            let unknown = || {
                format!("nonce {nonce} is used, and no replica can prove which transaction used it")
            };
            let rival = rival.await.with_context(unknown)?.ok_or(used).with_context(unknown)?;
            if self.nonce.is_some() {
                return self.result_of_earlier_run(client, &transaction, rival).await;
            }
            losses += 1;
            client.skip_taken_nonces(&mut wallet, losses).await.context("nothing was sent")?;
        }
    }

    /// The transaction's deadline. With `--nonce` there is no default, so that a repeated command
    /// signs the same bytes.
    async fn deadline_ms(&self, from: Address, client: &Client) -> Result<Option<u64>> {
        let default = self.nonce.is_none().then_some(Deadline::After(self.timeout));
        let Some(deadline) = self.deadline.or(default) else { return Ok(None) };
        let tip = retry(self.timeout, is_transient, async || client.tip(from.ledger).await);
        Ok(Some(deadline.unix_ms(tip.await.context("nothing was sent")?.header().time_ms)))
    }

    /// Takes a file lock that serializes this machine's commands for one account. Otherwise two
    /// identical commands could read the same nonce and sign the same transaction, and both would
    /// report success.
    async fn lock_account(&self, from: Address, dir: &NetworkDir) -> Result<File> {
        let (Address { ledger, account }, network) = (from, dir.network().id());
        let name = format!("tidewater-{network:.16}-{ledger}-{account}.lock");
        let path = std::env::temp_dir().join(name);
        let file = File::open(&path).or_else(|_| File::create(&path));
        let file = file.with_context(|| format!("cannot open {}", path.display()))?;
        let is_taken = |error: &_| matches!(error, TryLockError::WouldBlock);
        let locked = retry(self.timeout, is_taken, async || file.try_lock()).await;
        locked.context("another command is still sending from this account: nothing was sent")?;
        Ok(file)
    }

    /// Returns the result of an earlier run of this command, whose transaction differs only in its
    /// expiry or deadline. Fails if the nonce was used for anything else.
    async fn result_of_earlier_run(
        &self,
        client: &Client,
        ours: &Transaction,
        rival: Receipt,
    ) -> Result<Sent> {
        let (header, nonce) = (rival.signed_header.header, ours.nonce());
        let LedgerEvent::Transaction(TransactionEvent { id, result: verdict, .. }) = rival.event
        else {
            bail!("the receipt is for something else")
        };
        let id = TransactionId { ledger: header.ledger, hash: id };
        if let TransactionResult::Failed(why) = &verdict {
            let (id, why) = (names::transaction(id), why.explain(&names::register()));
            bail!("nonce {nonce} was used by transaction {id}, which failed on the source: {why}");
        }
        if let (TransactionResult::Accepted(spans), [order]) = (&verdict, ours.requests())
            && let ([span], [name]) = (&spans[..], &verdict.messages(ours)[..])
            && span.sequences.end == name.sequence.next()
        {
            let head = header.lane_head(name.lane.destination);
            let sent = retry(self.timeout, is_transient, async || client.sent(*name, head).await);
            let unknown = || {
                format!(
                    "nonce {nonce} sent message {}, which cannot be read",
                    names::message(*name)
                )
            };
            let message = sent.await.with_context(unknown)?.only_message()?;
            let timeless = |body| Body { expires_ms: None, ..body };
            if Body::parse(&message.body).map(timeless)
                == Some(timeless(order.body(&ours.account().address())))
            {
                let accepted = Accepted { height: header.height, messages: vec![message], verdict };
                return Ok(Sent { id, nonce, accepted });
            }
        }
        bail!(
            "nonce {nonce} was used for something else, so this command sent nothing: \
             see `tidewater status {}`",
            names::transaction(id)
        )
    }
}

pub fn is_transient(error: &Error) -> bool {
    matches!(error, Error::Ledger(LedgerError::NotYet | LedgerError::Unavailable(_)))
}

/// The key of a genesis account.
pub fn faucet_key(dir: &NetworkDir, Address { ledger, account }: Address) -> Result<SigningKey> {
    let funded = dir.network().ledger(ledger).map_or(0, |info| info.accounts);
    ensure!(account.0 < funded, "the faucet has keys only for accounts below {funded}");
    Ok(dir.faucet()?.key(ledger, account.0))
}
