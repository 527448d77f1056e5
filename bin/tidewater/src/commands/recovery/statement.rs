//! A statement: the lost payments that another ledger's operators name, where it has pruned the blocks
//! that would prove them (operations.md, "After a restore").

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use tidewater_ledger_client::LostHistory;
use tidewater_ledger_state::Loss;
use tidewater_protocol::{
    AccountAddress, Digest, Era, Lane, LedgerId, LostSend, LostTransfer, ReconciliationPage,
};

use crate::names;

/// Payments that their destinations have credited, each with its lane.
#[derive(Default)]
pub struct Statement(Vec<(Lane, LostSend)>);

impl Statement {
    /// Reads a file whose lines are `MESSAGE SENDER AMOUNT ASSET [PAYEE]`, for payments of `ledger`.
    pub fn load(file: &Path, ledger: LedgerId) -> Result<Self> {
        let text = std::fs::read_to_string(file)
            .with_context(|| format!("cannot read the statement {}", file.display()))?;
        let register = names::register();
        let parse = |line: &str| {
            let (message, from, amount, asset, to) = match Vec::from_iter(line.split_whitespace())[..]
            {
                [message, from, amount, asset] => (message, from, amount, asset, ""),
                [message, from, amount, asset, to] => (message, from, amount, asset, to),
                _ => bail!("expected MESSAGE SENDER AMOUNT ASSET [PAYEE]"),
            };
            let to = AccountAddress::new(to.as_bytes()).ok().context("invalid payee")?;
            let message = register.parse_message(message)?;
            ensure!(
                message.lane.source == ledger,
                "that is not a message of ledger {}",
                names::ledger(ledger)
            );
            let from = AccountAddress::new(from.as_bytes()).ok().context("invalid sender")?;
            let value = Some(register.parse_payment(asset, amount)?);
            let (sequence, body) = (message.sequence, Digest::default());
            Ok((
                message.lane,
                LostSend { era: Era(0), sequence, body, from, to, value, refusal: None },
            ))
        };
        let lines = text.lines().filter(|it| !it.trim().is_empty());
        let parsed = lines.map(|it| parse(it).with_context(|| format!("in the line `{it}`")));
        parsed.collect::<Result<_>>().map(Self)
    }

    /// The payments, for one order. All must be on `lane`, and they count as messages of `era`.
    pub fn transfers(&self, lane: Lane, era: Era) -> Result<Vec<LostTransfer>> {
        ensure!(self.0.iter().all(|it| it.0 == lane), "the statement has payments of another lane");
        let most = LostTransfer::PER_ORDER;
        ensure!((1..=most).contains(&self.0.len()), "one order names from 1 to {most} payments");
        Ok(self.0.iter().filter_map(|it| Some(LostTransfer { era, ..it.1.transfer()? })).collect())
    }

    /// Adds the payments on the lane that has had this `loss` to its `history`. None may be in the
    /// backup, or be listed already.
    pub fn add_to(&self, history: &mut LostHistory, loss: Loss) -> Result<()> {
        let LostHistory { order, pages, .. } = history;
        let stated = self.0.iter().filter(|it| it.0 == order.lane.reverse());
        let mut sends =
            Vec::from_iter(stated.map(|it| LostSend { era: loss.backup_era, ..it.1.clone() }));
        if sends.is_empty() {
            return Ok(());
        }
        ensure!(!order.has_all_sends, "its own records are complete, so it needs no statement");
        let proved = || pages.iter().flat_map(|page| &page.sends);
        let mut listed = BTreeSet::from_iter(proved().map(|it| it.sequence));
        for &LostSend { sequence, .. } in &sends {
            ensure!(
                sequence >= loss.sent && listed.insert(sequence),
                "message {sequence} of the statement is in the backup, or is listed already"
            );
        }
        sends.extend(proved().cloned());
        let refusals = Vec::from_iter(pages.iter().flat_map(|page| page.refusals.iter().copied()));
        *pages = ReconciliationPage::split(&refusals, &sends);
        order.pages = pages.iter().map(ReconciliationPage::digest).collect();
        Ok(())
    }
}
