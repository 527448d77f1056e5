//! Checks a plan against the committees that the ledgers hold.
//!
//! A folder knows only the chain from its own trust anchor, and anybody can write a plan. So either
//! may name a committee that a recovery has replaced, whose keys could then forge. Any one ledger may
//! be captured or silent, so governors can override every objection.

use tidewater_aggregator::{CommitteeChain, CommitteeHistory};
use tidewater_protocol::{Checkpoint, Committee, Digest, Epoch, Era, LedgerId, Register};

/// What one ledger's newest header says.
pub struct Holding {
    /// The ledger.
    pub ledger: LedgerId,
    /// Its era.
    pub era: Era,
    /// The epoch of its next block.
    pub epoch: Epoch,
    /// The digest of that epoch's committee.
    pub committee: Digest,
}

/// The folder's chain of committees, and what the ledgers hold.
pub struct Survey {
    /// The chain from the folder's trust anchor.
    pub chain: CommitteeChain,
    /// The ledgers that answered.
    pub holdings: Vec<Holding>,
    /// Each ledger's committees, by its id, unless it did not answer.
    pub histories: Vec<Option<CommitteeHistory>>,
}

impl Survey {
    /// The committee that `ledger` has, or else the one that most others have, or else the chain's.
    pub fn sitting(&self, ledger: Option<LedgerId>) -> Committee {
        let all = Vec::from_iter(self.histories.iter().flatten().cloned());
        let own = all.iter().find(|it| Some(it.source()) == ledger);
        let history = own.or_else(|| CommitteeHistory::majority_view(&all));
        history.map_or(self.chain.current(), CommitteeHistory::current).clone()
    }

    /// The reasons not to trust `committee` in `epoch`.
    pub fn objections(&self, epoch: Epoch, committee: &Committee, names: &Register) -> Vec<String> {
        let (chain, mut objections) = (&self.chain, Vec::new());
        let holds_it = |it: &Holding| (it.epoch, it.committee) == (epoch, committee.digest());
        for it in self.holdings.iter().filter(|it| !holds_it(it)) {
            // A ledger below the trust anchor has yet to be recovered to it.
            if it.epoch >= chain.anchor().epoch && !chain.contains(it.epoch, it.committee) {
                objections.push(format!(
                    "Ledger {} has committee {:.16}, of epoch {}, which this folder does not know. Only if most ledgers were recovered to it, run `tidewater recovery trust` with that recovery's plan, and write a new plan.",
                    names.ledger_name(it.ledger), it.committee, it.epoch
                ));
            }
        }
        let answered = |ledger: &LedgerId| self.holdings.iter().any(|it| it.ledger == *ledger);
        let silent = Vec::from_iter(
            chain
                .genesis()
                .ledger_ids()
                .filter(|it| !answered(it) && !chain.current().is_gone(*it)),
        );
        if self.holdings.len() < 2 && !silent.is_empty() {
            let silent =
                Vec::from_iter(silent.into_iter().map(|it| names.ledger_name(it))).join(", ");
            objections.push(format!(
                "Too few ledgers answer to confirm the committee: ledger {silent} does not."
            ));
        }

        let is_common = |test: &dyn Fn(&Holding) -> bool| {
            2 * self.holdings.iter().filter(|it| test(it)).count() > self.holdings.len()
        };
        let is_rival = epoch == chain.epoch() && committee != chain.current();
        if epoch < chain.epoch() || (is_rival && !is_common(&holds_it)) {
            objections.push(format!(
                "The committee of epoch {epoch} is out of date: the network has another, of epoch {}.",
                chain.epoch()
            ));
        }
        // After `recovery trust`, the chain only repeats the plan.
        let is_anchor = chain.changes().is_empty() && committee == chain.current();
        // No minority of the ledgers vouches for an epoch.
        let epochs = self.holdings.iter().map(|it| it.epoch);
        let reached = epochs.filter(|epoch| is_common(&|it| it.epoch >= *epoch));
        let reached = reached.chain((!is_anchor).then(|| chain.epoch())).max().unwrap_or_default();
        if epoch > reached.next() {
            objections.push(format!(
                "Epoch {epoch} skips some: the network has reached epoch {reached}."
            ));
        }
        let added = chain.genesis().added(committee);
        let has_entries = |it: &Committee| chain.genesis().added(it).check_extends(&added).is_ok();
        let holds_entries = |it: &Holding| {
            let history = self.histories.get(it.ledger.index()).and_then(Option::as_ref);
            holds_it(it) || history.is_some_and(|history| has_entries(history.current()))
        };
        let is_admitted = added.is_empty()
            || (!is_anchor && has_entries(chain.current()))
            || is_common(&holds_entries);
        if !is_admitted {
            objections.push("It has a ledger or an asset that the validators are not known to have admitted. An entry can be replaced, but never removed.".into());
        }
        objections
    }
}

impl Holding {
    /// The holding that a ledger's `newest` checkpoint shows.
    pub fn of(newest: &Checkpoint) -> Self {
        let (epoch, committee) = match newest.next {
            Some(next) => (newest.epoch.next(), next),
            None => (newest.epoch, newest.committee),
        };
        Self { ledger: newest.source, era: newest.era, epoch, committee }
    }
}
