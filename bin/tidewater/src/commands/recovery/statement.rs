//! A statement: the lost payments that another ledger's operators name, where it has pruned the blocks
//! that would prove them (operations.md, "After a restore").

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use tidewater_ledger_client::LostHistory;
use tidewater_ledger_state::Loss;
use tidewater_protocol::{AccountAddress, Digest, Lane, LedgerId, LostSend, ReconciliationPage};

use crate::names;

/// Payments that their destinations have credited, each with its lane.
#[derive(Default)]
pub struct Statement(Vec<(Lane, LostSend)>);

impl Statement {
    /// Reads a file whose lines are `MESSAGE SENDER AMOUNT ASSET`, for payments of `ledger`.
    pub fn load(file: &Path, ledger: LedgerId) -> Result<Self> {
        let text = std::fs::read_to_string(file)
            .with_context(|| format!("cannot read the statement {}", file.display()))?;
        let register = names::register();
        let parse = |line: &str| {
            let [message, from, amount, asset] = Vec::from_iter(line.split_whitespace())[..] else {
                bail!("expected MESSAGE SENDER AMOUNT ASSET");
            };
            let message = register.parse_message(message)?;
            ensure!(message.lane.source == ledger, "that is not a message of your ledger");
            let from = AccountAddress::new(from.as_bytes()).ok().context("invalid sender")?;
            let value = Some(register.parse_payment(asset, amount)?);
            let (sequence, body) = (message.sequence, Digest::default());
            Ok((message.lane, LostSend { sequence, body, from, value, refusal: None }))
        };
        let lines = text.lines().filter(|it| !it.trim().is_empty());
        let parsed = lines.map(|it| parse(it).with_context(|| format!("in the line `{it}`")));
        parsed.collect::<Result<_>>().map(Self)
    }

    /// Adds the payments on the lane that has had this `loss` to its `history`. None may be in the
    /// backup, or be listed already.
    pub fn add_to(&self, history: &mut LostHistory, loss: Loss) -> Result<()> {
        let LostHistory { order, pages, .. } = history;
        let stated = self.0.iter().filter(|it| it.0 == order.lane.reverse());
        let mut sends = Vec::from_iter(stated.map(|it| it.1.clone()));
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
