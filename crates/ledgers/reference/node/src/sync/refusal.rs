//! Why a starting replica does not vote, and what its log tells the operator to do about it.

use tidewater_protocol::Height;
use tidewater_server::restore_check::{Finality, RestoreCheck};

use super::rejoin_rules::Observations;
use crate::progress::RestartRefusal;
use crate::timing::TIMERS;

/// Why a waiting replica does not vote, once it is clear that more waiting is unlikely to help.
pub fn refusal(observed: &Observations, check: RestoreCheck) -> Option<RestartRefusal> {
    let is_stalled = observed.stalled >= TIMERS.nonce_wait;
    let is_late = observed.waited >= 2 * TIMERS.nonce_wait;
    match check {
        RestoreCheck::Lacks(Finality::Certificate(_)) if observed.are_peers_voting() => {
            (observed.has_lost_votes && is_late).then_some(RestartRefusal::LostVotes)
        }
        RestoreCheck::Lacks(proof) => (is_stalled || (is_late && observed.is_caught_up))
            .then_some(RestartRefusal::Restored(proof)),
        RestoreCheck::Undecided if !observed.are_peers_voting() => {
            is_stalled.then_some(RestartRefusal::AwaitsValidators)
        }
        // The other ledgers may be waiting for this replica, so its lost votes come first.
        RestoreCheck::AwaitsLedgers(silent)
            if !observed.are_peers_voting()
                && (observed.has_whole_history() || !observed.has_lost_votes || !is_late) =>
        {
            is_stalled.then_some(RestartRefusal::AwaitsLedgers(silent))
        }
        RestoreCheck::Current
            if !observed.is_current
                && !observed.are_peers_voting()
                && observed.has_whole_history() =>
        {
            is_stalled.then_some(match observed.is_word_permitted {
                true => RestartRefusal::Unproven,
                false => RestartRefusal::Unprovable,
            })
        }
        _ => (observed.has_lost_votes && is_late).then_some(RestartRefusal::LostVotes),
    }
}

/// Logs the `refusal` of a replica whose store ends at `height`.
pub fn log_refusal(refusal: &RestartRefusal, height: Height) {
    match refusal {
        RestartRefusal::AwaitsValidators => tracing::warn!(
            "not signing until a quorum of validators confirms that this ledger's data is current"
        ),
        RestartRefusal::AwaitsLedgers(silent) => tracing::warn!(
            ?silent,
            "not signing until the other ledgers say what they have accepted from this one, since \
             too many validators have lost their votes: see `tidewater health`"
        ),
        RestartRefusal::Restored(proof) => tracing::error!(
            lost = %proof.id().height,
            %height,
            "not signing: this ledger made a block final that no running replica has, as after a \
             restore from a backup. Find a newer copy, or else end the ledger with \
             `tidewater ledger succeed`: see `tidewater health`"
        ),
        RestartRefusal::Unproven => tracing::error!(
            %height,
            "not signing: too few replicas have their own data to show that this ledger made no \
             later block final. Start those that are down. If this is surely the newest data, say \
             so with `tidewater vouch`: see `tidewater health`"
        ),
        RestartRefusal::Unprovable => tracing::error!(
            %height,
            "not signing: too few replicas have their own data to show that this ledger made no \
             later block final, and too few validators have their own logs to check an operator's \
             word. Start those that are down: see `tidewater health`"
        ),
        RestartRefusal::LostVotes => tracing::warn!(
            "not voting: this replica has lost its log of votes, and the others have decided no \
             block without it. Start the replicas that are down, or else see `tidewater health`"
        ),
    }
}
