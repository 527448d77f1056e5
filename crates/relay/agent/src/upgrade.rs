//! What the check of an earlier release's store concludes from its replayed state (agent.md, "Upgrades").

use tidewater_protocol::{CommitteeChange, Height, Versioned};

use crate::AgentError;
use crate::state::State;

/// A stopped agent whose store has passed the check. Its records need no conversion.
#[derive(Default)]
pub struct CheckedAgent {
    /// The changes of committee that the ledger has accepted.
    pub changes: Vec<CommitteeChange>,
    /// The last step with a header of rules 1. It is 0 if none is known.
    pub last_of_rules_1: Height,
}

impl CheckedAgent {
    /// Fails if this release would end a send otherwise than the earlier one has decided.
    pub(crate) fn of(state: &State) -> Result<Self, AgentError> {
        let host = &state.host;
        // The earlier release put a send for a closed lane in doubt, if a restore may have lost its
        // payment. Unless it has reported that, this release would return the send.
        let relay = host.relay_state();
        let has_closed_lane = host.register().ledger_ids().any(|it| relay.is_closed(it));
        if relay.restored_era().0 > 0 && has_closed_lane && state.is_settling() {
            return Err(AgentError::EarlierStep(state.step()));
        }
        let own = relay.epoch_changes();
        let changes = host.config().admission.0.iter().chain(own.iter().map(|it| &it.change));
        let headers = own.iter().map(|it| &it.header).chain([host.header()]);
        let heights = headers.filter(|it| it.rules().is_first()).map(|it| it.height);
        Ok(Self {
            changes: changes.map(|it| it.change.clone()).collect(),
            last_of_rules_1: heights.max().unwrap_or_default(),
        })
    }
}
