//! Signs a transaction for an account, sends it, and waits until it is final.
//!
//! The nonce is the account's next, so that there is no gap. It changes only on proof that another
//! transaction has used it. A nonce works once, so repeating a command with the same `--nonce`
//! never pays twice. Without `--nonce` a command salts its transaction, so that no other command
//! can make the same one, and it reports only a transaction whose bytes it can make itself.
//!
//! A transaction expires when the command stops waiting for it, so none takes effect long after its
//! sender gave up. Sending the same bytes after the deadline yields a receipt in either case.

mod evm;

use std::fmt;
use std::fs::{File, TryLockError};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use rustix::fs::OFlags;
use tidewater_connector::LedgerError;
use tidewater_deploy::NetworkDir;
use tidewater_ledger_client::{Accepted, Client, Error, Salt, TransactionId};
use tidewater_ledger_rpc::pb::Declined;
use tidewater_ledger_state::{
    Action, Body, LedgerEvent, Receipt, SendRequest, Transaction, TransactionEvent,
    TransactionResult,
};
use tidewater_net::keyfile;
use tidewater_protocol::{LedgerId, SigningKey};
use tokio::time::timeout;

use crate::address::Address;
use crate::connection::{retry, seconds};
use crate::deadline::Deadline;
use crate::undecided::Undecided;
use crate::{last_words, names};

/// The longest that a command waits for this machine's other commands of the same account.
const LOCK_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Sender {
    /// The account that signs, as LEDGER/ADDRESS [default for `send` on a local network: account 0
    /// of the first reference or EVM ledger that is not the destination]
    #[arg(long, value_name = "ACCOUNT", display_order = 0)]
    pub from: Option<String>,

    /// The account's key file [default: its key in the network's faucet]
    #[arg(long, value_name = "FILE", requires = "from", display_order = 90)]
    key: Option<PathBuf>,

    /// The nonce to use. Repeating a command with the same one never pays twice [default: the account's next]
    #[arg(long, display_order = 91)]
    pub nonce: Option<u64>,

    /// The transaction expires after this many seconds, or at this Unix time in milliseconds
    /// [default: the timeout, or none with --nonce]
    #[arg(long, value_name = "SECONDS|@UNIX_MS", value_parser = Deadline::parse, overrides_with = "deadline", display_order = 93)]
    deadline: Option<Deadline>,

    /// The salt that an earlier run printed, to repeat that run [default: random, or none with --nonce]
    #[arg(long, value_name = "HEX", requires = "nonce", display_order = 94)]
    salt: Option<Salt>,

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
        let sent = self.sign_and_send(dir, client, action).await?;
        let name = names::transaction(sent.id);
        let advice = format!(
            "the transaction is final. Do not send it again: see `tidewater status {name}`"
        );
        last_words::set(advice, true)?;
        Ok(sent)
    }

    async fn sign_and_send(
        &self,
        dir: &NetworkDir,
        client: &Client,
        action: Action,
    ) -> Result<Sent> {
        let from @ Address { ledger, account } = self.account(dir)?;
        let key = match &self.key {
            Some(file) => keyfile::read_signing_key(file)?,
            None => faucet_key(dir, from)
                .map_err(|why| anyhow!("{why}. Name the account's key with --key"))?,
        };
        let _lock = if self.nonce.is_none() {
            self.lock_account(ledger, &account, dir).await
        } else {
            None
        };
        let wallet = async || client.wallet(ledger, account, key.clone()).await;
        let wallet = retry(self.timeout, is_transient, wallet).await;
        if let (Some(nonce), Err(denial @ (Error::UnknownAccount(..) | Error::WrongKey(..)))) =
            (self.nonce, &wallet)
        {
            let tip = retry(self.timeout, is_transient, async || client.newest(ledger).await).await;
            if tip.map_err(|error| self.unsent(error))?.header().era.0 > 0 {
                bail!(Undecided(format!(
                    "cannot tell whether nonce {nonce} was used: {}, but a restore may have lost the account and its payments",
                    denial.explain(&names::register())
                )));
            }
        }
        let mut wallet = wallet.map_err(|error| self.unsent(error))?;
        let salt = self.salt.or(self.nonce.is_none().then(Salt::random));
        let mut losses = 0;
        loop {
            let nonce = self.nonce.unwrap_or(wallet.nonce);
            let deadline_ms = self.deadline_ms(from, client).await?;
            let sign = |action| wallet.sign_exactly(nonce, action, deadline_ms, salt);
            let transaction = sign(action.clone())?;
            let id = TransactionId::of(&transaction);
            let name = names::transaction(id);
            let undecided = |cause: &dyn fmt::Display| {
                let deadline = deadline_ms.map(|it| format!(" --deadline @{it}"));
                let salt = salt.map(|it| format!(" --salt {it}"));
                let flags = String::from_iter([deadline, salt].into_iter().flatten());
                anyhow!(Undecided(format!(
                    "{cause}. To see why, run `tidewater status {name}`. To learn how it ends, \
                     repeat the command with --nonce {nonce}{flags}: that never pays twice"
                )))
            };
            let interrupted =
                undecided(&"interrupted: cannot tell whether the transaction is final");
            last_words::set(interrupted.to_string(), false)?;
            let cannot_tell = |cause: Error| {
                undecided(&format!("cannot tell whether the transaction is final: {cause}"))
            };
            let note = |limit: String| {
                use std::io::Write;
                let limit = limit.replace(char::is_control, "");
                _ = writeln!(std::io::stderr(), "The transaction waits, because {limit}.");
            };
            let sending =
                timeout(self.timeout, client.send_noting_limits(transaction.clone(), note));
            let late = |_| {
                let waited = self.timeout;
                undecided(&format!(
                    "cannot tell after {waited:?} whether the transaction is final, or will be"
                ))
            };
            let used = match sending.await.map_err(late)? {
                Err(used @ Error::Invalid(Declined::NonceUsed, _)) => used,
                Err(rejected @ Error::Failed(_)) => {
                    let why = rejected.explain(&names::register());
                    bail!("{why}. It had no effect. For a proof: tidewater proof {name}")
                }
                Err(too_old @ Error::TooOld(_)) => bail!(Undecided(too_old.to_string())),
                Err(unanswered @ Error::Ledger(_)) => return Err(cannot_tell(unanswered)),
                accepted => return Ok(Sent { id, nonce, accepted: accepted? }),
            };
            let rival =
                retry(self.timeout, is_transient, async || client.rival(&transaction).await);
            let unknown = |cause| {
                undecided(&format!(
                    "nonce {nonce} is used, and no replica can prove which transaction used it: {cause}"
                ))
            };
            let rival = rival.await.and_then(|it| it.ok_or(used)).map_err(unknown)?;
            if self.nonce.is_some() {
                return self.result_of_earlier_run(client, &transaction, rival, sign).await;
            }
            losses += 1;
            wallet.nonce = nonce.saturating_add(1);
            client.skip_taken_nonces(&mut wallet, losses).await.context("nothing was sent")?;
        }
    }

    /// Describes an error that came before this run signed. With `--nonce`, an earlier run may have.
    fn unsent(&self, error: Error) -> anyhow::Error {
        match self.nonce {
            Some(nonce) if is_transient(&error) => anyhow!(Undecided(format!(
                "cannot tell whether nonce {nonce} is used: {error}. Repeat this very command"
            ))),
            _ => error.into(),
        }
    }

    /// The transaction's deadline. With `--nonce` there is no default, so that a repeated command
    /// signs the same bytes.
    async fn deadline_ms(&self, from: Address, client: &Client) -> Result<Option<u64>> {
        let default = self.nonce.is_none().then_some(Deadline::After(self.timeout));
        let Some(deadline) = self.deadline.or(default) else { return Ok(None) };
        let tip = retry(self.timeout, is_transient, async || client.tip(from.ledger).await);
        Ok(Some(deadline.unix_ms(tip.await.map_err(|error| self.unsent(error))?.header().time_ms)))
    }

    /// Takes a file lock that serializes this machine's commands for one account. Otherwise they
    /// would race for each nonce, and every loser would wait for a block. That race is safe, and any
    /// user can occupy the lock's name, so a command that cannot take it goes on without.
    async fn lock_account(
        &self,
        ledger: LedgerId,
        account: &dyn fmt::Display,
        dir: &NetworkDir,
    ) -> Option<File> {
        let network = dir.network().id();
        let name = format!("tidewater-{network:.16}-{ledger}-{account}.lock");
        let path = std::env::temp_dir().join(name);
        // The folder is shared, and opening another user's FIFO would otherwise block.
        let flags = OFlags::NONBLOCK | OFlags::NOFOLLOW;
        let open = || File::options().read(true).custom_flags(flags.bits() as i32).open(&path);
        let file = open().or_else(|_| File::create_new(&path)).or_else(|_| open()).ok()?;
        let is_taken = |error: &_| matches!(error, TryLockError::WouldBlock);
        retry(self.timeout.min(LOCK_TIMEOUT), is_taken, async || file.try_lock()).await.ok()?;
        Some(file)
    }

    /// Returns the result of an earlier run of this command, whose transaction differs only in the
    /// expiry of its message. Fails if anything else used the nonce, even an equal payment.
    async fn result_of_earlier_run(
        &self,
        client: &Client,
        ours: &Transaction,
        rival: Receipt,
        sign: impl Fn(Action) -> Result<Transaction, Error>,
    ) -> Result<Sent> {
        // Only the flags that a run prints give its very bytes, and so rule that run out.
        let is_exact = self.salt.is_some() && matches!(self.deadline, Some(Deadline::At(_)));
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
            let name = names::message(name.in_era(header.era));
            let unknown = |cause| {
                Undecided(format!(
                    "nonce {nonce} sent message {name}, which cannot be read: {cause}"
                ))
            };
            let message = sent.await.map_err(unknown)?.only_message()?;
            let expires_ms = Body::parse(&message.body).and_then(|body| body.expires_ms);
            let earlier = SendRequest { expires_ms, ..order.clone() };
            let is_equal =
                Body::parse(&message.body) == Some(earlier.body(&ours.account().address()));
            if sign(Action::Send(vec![earlier]))?.id() == id.hash {
                let accepted = Accepted { height: header.height, messages: vec![message], verdict };
                return Ok(Sent { id, nonce, accepted });
            }
            if is_equal && !is_exact {
                bail!(Undecided(format!(
                    "nonce {nonce} sent the equal message {name}, with another deadline or salt. This \
                     run sent nothing, and cannot tell whether that was an earlier run or another \
                     payment. If an earlier run printed flags for its repeat, use them all"
                )));
            }
        } else if !is_exact && (ours.requests().is_empty() || self.deadline.is_some()) {
            bail!(Undecided(format!(
                "nonce {nonce} was used by transaction {}. This run sent nothing, and without the \
                 flags that an earlier run printed cannot tell whether that was that run",
                names::transaction(id)
            )));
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
