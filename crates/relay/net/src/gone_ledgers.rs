//! Which ledgers a process knows to be gone, so that it does not wait for them (protocol.md,
//! rule 8.1). A later trust anchor may bring one back, if a Byzantine quorum had marked it.

use tidewater_protocol::{Committee, Epoch, LedgerId};

use crate::Network;
use crate::network::Latest;

impl Latest {
    fn is_gone(&self, ledger: LedgerId) -> bool {
        self.committee.as_ref().is_some_and(|(_, it)| it.is_gone(ledger))
    }
}

impl Network {
    /// Takes the statuses in `committee`, unless a later one is known. It must be that of `epoch` in a
    /// verified chain, whose trust anchor has the epoch `anchor`.
    pub fn take_statuses(&self, anchor: Epoch, epoch: Epoch, committee: &Committee) {
        self.latest.send_if_modified(|latest| {
            let is_later = latest.committee.as_ref().is_none_or(|it| it.0 < (anchor, epoch));
            if is_later {
                latest.committee = Some(((anchor, epoch), committee.clone()));
            }
            is_later
        });
    }

    /// The newest committee that this process has verified, with its epoch.
    pub fn newest_committee(&self) -> Option<(Epoch, Committee)> {
        self.latest.borrow().committee.clone().map(|((_, epoch), committee)| (epoch, committee))
    }

    /// Whether the newest committee that this process has verified marks `ledger` as gone.
    pub fn is_gone(&self, ledger: LedgerId) -> bool {
        self.latest.borrow().is_gone(ledger)
    }

    /// The ledgers that are not [gone](Self::is_gone).
    pub fn present_ledgers(&self) -> impl Iterator<Item = LedgerId> {
        self.ledgers().filter(|it| !self.is_gone(*it))
    }

    /// Waits until `ledger` is [gone](Self::is_gone).
    pub async fn await_gone(&self, ledger: LedgerId) {
        self.latest.subscribe().wait_for(|it| it.is_gone(ledger)).await.ok();
    }
}
