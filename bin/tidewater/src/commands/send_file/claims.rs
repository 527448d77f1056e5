//! Keeps an old copy of an account's journal, or a second journal, from paying a row again.
//!
//! The transactions that are signed together are a batch. The account's batches are numbered from 0, and
//! each has a claim: a transaction that pays nothing, and whose nonce is [`FIRST_NONCE`] plus that number.
//! A ledger executes each nonce once and never forgets it, so a claim is a compare-and-swap.
//!
//! 1. A claim is journalled in the same page as its batch, so a copy has both or neither.
//! 2. Nothing of a batch is sent until a receipt has shown that its own claim took the nonce.
//!
//! So a journal that takes the next number has every transaction that can have been sent.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tidewater_connector::LedgerError;
use tidewater_ledger_client::{Client, Error, Salt, Wallet};
use tidewater_ledger_rpc::pb::Declined;
use tidewater_ledger_state::{Action, Transaction, restored_era_of};
use tidewater_payment_file::{Attempt, Journal, Progress};
use tidewater_protocol::Era;
use tokio::time::timeout;

use crate::address::Address;
use crate::connection::retry;
use crate::sender::is_transient;
use crate::undecided::Undecided;

/// The nonce of an account's first claim. A ledger suggests no nonce this high, so no other signer takes it.
const FIRST_NONCE: u64 = 18_000_000_000_000_000_000;

pub struct Claims<'a> {
    pub client: &'a Client,
    pub from: Address,
    pub timeout: Duration,
    /// The number at which the payer lets a journal go on that lacks the batches before it.
    pub resume_at: Option<u64>,
}

impl Claims<'_> {
    /// Signs the claim of the journal's next batch. Fails if the ledger shows that the journal is behind.
    pub async fn sign_next(&self, journal: &Journal, wallet: &Wallet) -> Result<Transaction> {
        let era = async || self.client.era(self.from.ledger).await;
        ensure!(
            restored_era_of(wallet.nonce, retry(self.timeout, is_transient, era).await?) == Era(0),
            "a ledger that an earlier release has restored cannot tell which files it has paid"
        );
        let own = newest(journal).map_or(0, |(_, claim)| number(claim) + 1);
        let next = self.first_unused(own).await?;
        if next != own {
            self.require_consent(next)?;
        }
        // An account with a key is no contract, so this fails, and only uses its nonce.
        let action = Action::Remove { contract: wallet.account };
        Ok(wallet.sign_exactly(FIRST_NONCE + next, action, None, Some(Salt::random()))?)
    }

    /// Sends the journal's newest claim if it is open, and returns once its batch may be sent (rule 2).
    pub async fn confirm(&self, journal: &mut Journal) -> Result<()> {
        let open = newest(journal).filter(|(_, claim)| claim.progress == Progress::Open);
        let Some((index, claim)) = open else { return Ok(()) };
        let verdict = timeout(self.timeout, self.client.send(claim.transaction.clone())).await.ok();
        match verdict.with_context(|| format!("the ledger gave no answer in {:?}", self.timeout))? {
            Ok(_) | Err(Error::Failed(_)) => {}
            // Without its record, this claim cannot be told from another journal's.
            Err(Error::Invalid(Declined::NonceUsed, _) | Error::TooOld(_)) => {
                self.require_consent(self.first_unused(number(claim) + 1).await?)?;
            }
            Err(error) => return Err(error.into()),
        }
        journal.close(index, Progress::Void)?;
        journal.sync().context("cannot write the journal")
    }

    /// The first number from `number` on that no claim has taken.
    async fn first_unused(&self, mut number: u64) -> Result<u64> {
        let Address { ledger, account } = self.from;
        let is_unavailable = |it: &Error| matches!(it, Error::Ledger(LedgerError::Unavailable(_)));
        loop {
            let nonce = FIRST_NONCE + number;
            let find = async || self.client.transaction(ledger, account, nonce).await;
            match retry(self.timeout, is_unavailable, find).await {
                Ok(_) | Err(Error::Ledger(LedgerError::Pruned)) => number += 1,
                Err(Error::Ledger(LedgerError::NotYet)) => return Ok(number),
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// The consent names a number, so that one which is left in a script covers no later loss.
    fn require_consent(&self, next: u64) -> Result<()> {
        ensure!(
            self.resume_at == Some(next),
            Undecided(format!(
                "the rest was not sent, because {} may have paid rows that this journal lacks, as an old \
                 copy or a second journal does. Name the newest journal with --journal. If there is no \
                 newer one, remove from the file each row that the account's statement has, and add \
                 --resume-at {next}",
                self.from
            ))
        );
        Ok(())
    }
}

/// The journal's newest claim, with its index.
fn newest(journal: &Journal) -> Option<(usize, &Attempt)> {
    journal.attempts().iter().enumerate().rfind(|(_, it)| it.is_claim())
}

fn number(claim: &Attempt) -> u64 {
    claim.transaction.nonce() - FIRST_NONCE
}
