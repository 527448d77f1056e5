//! A statement: the lost payments that another ledger's operators name, where it has pruned the blocks
//! that would prove them (operations.md, "After a restore").

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use tidewater_ledger_client::LostHistory;
use tidewater_ledger_state::Loss;
use tidewater_protocol::{
    AccountAddress, Digest, Era, Lane, LedgerId, LostSend, LostTransfer, ReconciliationPage,
};

use crate::names;

/// Payments that their destinations have credited, each with its lane, and its era if the line names one.
#[derive(Default)]
pub struct Statement(Vec<(Lane, LostSend, Option<Era>)>);

/// One line of a statement, for a limit order.
pub struct StatedTransfer {
    pub transfer: LostTransfer,
    /// False if the transfer's era is only assumed, which the order cannot say.
    pub names_era: bool,
}

/// Whether `send` is from a statement, which gives no digest of a body.
pub fn is_stated(send: &LostSend) -> bool {
    send.body == Digest::default()
}

impl Statement {
    /// Reads a file whose lines are `MESSAGE[@ERA] SENDER AMOUNT ASSET [PAYEE]`, for payments of `ledger`.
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
            let (message, era) = match message.split_once('@') {
                Some((message, era)) => (message, Some(Era(era.parse().context("invalid era")?))),
                None => (message, None),
            };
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
                era,
            ))
        };
        let lines = text.lines().filter(|it| !it.trim().is_empty());
        let parsed = lines.map(|it| parse(it).with_context(|| format!("in the line `{it}`")));
        parsed.collect::<Result<_>>().map(Self)
    }

    /// The payments, for one order. All must be on `lane`, and those that name no era count as of `era`.
    pub fn transfers(&self, lane: Lane, era: Era) -> Result<Vec<StatedTransfer>> {
        ensure!(self.0.iter().all(|it| it.0 == lane), "the statement has payments of another lane");
        let most = LostTransfer::PER_ORDER;
        ensure!((1..=most).contains(&self.0.len()), "one order names from 1 to {most} payments");
        let transfers = self.0.iter().filter_map(|(_, send, named)| {
            let transfer = LostTransfer { era: named.unwrap_or(era), ..send.transfer()? };
            Some(StatedTransfer { transfer, names_era: named.is_some() })
        });
        Ok(transfers.collect())
    }

    /// Adds the payments on the lane that has had this `loss` to its `history`. None may be in the
    /// backup, or be listed already.
    pub fn add_to(&self, history: &mut LostHistory, loss: Loss) -> Result<()> {
        let LostHistory { order, pages, .. } = history;
        let stated = self.0.iter().filter(|it| it.0 == order.lane.reverse());
        let in_era = |era: Option<Era>| era.unwrap_or(loss.backup_era);
        let mut sends =
            Vec::from_iter(stated.clone().map(|it| LostSend { era: in_era(it.2), ..it.1.clone() }));
        if sends.is_empty() {
            return Ok(());
        }
        ensure!(!order.has_all_sends, "its own records are complete, so it needs no statement");
        let proved = || pages.iter().flat_map(|page| &page.sends);
        let mut eras = BTreeMap::<_, Vec<_>>::new();
        for it in sends.iter().chain(pages.iter().flat_map(|page| &page.sends)) {
            eras.entry(it.sequence).or_default().push(it.era);
        }
        for &(_, LostSend { sequence, .. }, named) in stated {
            let era = in_era(named);
            ensure!((loss.backup_era..loss.new_era).contains(&era), "era {era} is not a lost one");
            // A line without an era may mean the payment of any era that has its number.
            let equal = eras[&sequence].iter().filter(|it| named.is_none() || **it == era);
            ensure!(
                sequence >= loss.sent && equal.count() == 1,
                "message {sequence} of the statement is in the backup, or is listed already. \
                 If two lost eras had that number, write MESSAGE@ERA"
            );
        }
        sends.extend(proved().cloned());
        let refusals = Vec::from_iter(pages.iter().flat_map(|page| page.refusals.iter().copied()));
        *pages = ReconciliationPage::split(&refusals, &sends);
        order.pages = pages.iter().map(ReconciliationPage::digest).collect();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{Reconciliation, Sequence};

    use super::*;

    /// The positions that a statement of these numbers and eras adds, after eras 0 and 1 were lost.
    fn add(lines: &[(u64, Option<u64>)]) -> Result<Vec<(u64, u64)>> {
        let lane = Lane { source: LedgerId(1), destination: LedgerId(0) };
        let lines = lines.iter().map(|&(number, era)| {
            let ((body, from, to, value, refusal), sequence) =
                (Default::default(), Sequence(number));
            let send = LostSend { era: Era(0), sequence, body, from, to, value, refusal };
            (lane.reverse(), send, era.map(Era))
        });
        let order = Reconciliation::deferral(lane, Era(2));
        let mut history = LostHistory { order, pages: Vec::new(), bodies: Vec::new() };
        let loss = Loss { backup_era: Era(0), sent: Sequence(3), new_era: Era(2) };
        Statement(lines.collect()).add_to(&mut history, loss)?;
        Ok(history.pages[0].sends.iter().map(|it| (it.era.0, it.sequence.0)).collect())
    }

    #[test]
    fn a_statement_names_one_number_once_in_each_lost_era() {
        let added = add(&[(5, Some(0)), (5, Some(1)), (6, None)]);
        assert_eq!(added.ok(), Some(vec![(0, 5), (1, 5), (0, 6)]));
        for other in [(5, None), (5, Some(1)), (5, Some(2)), (2, Some(1))] {
            assert!(add(&[(5, Some(1)), other]).is_err(), "{other:?}");
        }
    }
}
