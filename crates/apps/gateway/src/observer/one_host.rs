//! Finds the reference ledgers whose copies are all on one machine.

use serde::Serialize;
use tidewater_ledger_rpc::pb::ConditionReply;
use tidewater_net::Network;
use tidewater_protocol::{LedgerId, LedgerKind, quorum};
use utoipa::ToSchema;

/// A reference ledger whose replicas all have addresses on one machine.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct OneHostLedger {
    /// The ledger.
    pub ledger: u16,
    /// Whether its owner has accepted that, with `single_copy` or with enough mirrors. A replica that
    /// does not answer is taken to have.
    pub declared: bool,
}

impl OneHostLedger {
    /// Judges `ledger` by its addresses, and by the `replies` of its replicas.
    pub(super) fn of<'a>(
        network: &Network,
        ledger: LedgerId,
        replies: impl Iterator<Item = &'a ConditionReply>,
    ) -> Option<Self> {
        network.ledger(ledger).filter(|it| it.kind == LedgerKind::Reference)?;
        let contacts = network.replica_contacts(ledger);
        let mut machines = contacts.iter().map(|it| it.address.rsplit_once(':').map(|it| it.0));
        let first = machines.next()?;
        let exposed = replies.filter(|it| !it.single_copy && !it.has_mirror).count();
        let declared = exposed < quorum(contacts.len());
        (machines.all(|it| it == first) && !network.is_gone(ledger))
            .then_some(Self { ledger: ledger.0, declared })
    }
}
