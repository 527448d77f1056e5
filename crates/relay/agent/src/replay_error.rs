//! The reasons why a replay stops. It can always be run again, and goes on from where it stopped.

use std::ops::Range;

/// A replay, or the opening of the gate, was refused or has stopped.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum ReplayError {
    #[error("this connector cannot replay steps, so its store cannot be brought forward")]
    NotOffered,
    #[error(
        "the connection leads to the server {found}, and not to {named}. Nothing was changed. Name \
         only the one server that is to be the ledger from now on"
    )]
    AnotherServer { named: String, found: String },
    #[error(
        "an agent with this journal is active, or another replay is running. Nothing was changed. A \
         replay is for a store that the agent has refused"
    )]
    AgentIsActive,
    #[error(
        "the replay was interrupted: {0}. Run the command again. If that recurs, stop this ledger's \
         agents first"
    )]
    Interrupted(String),
    #[error(
        "the store now ends at step {}, and no journal has an intact copy of steps {} to {}. Add \
         another agent's journal with `--journal FOLDER`, or restore a newer backup. If there is \
         neither, this ledger has ended: see `tidewater ledger succeed --help`",
        .0.start - 1, .0.start, .0.end - 1
    )]
    MissingSteps(Range<u64>),
    #[error(
        "step {step} of the journal does not follow the store's last step, so the two are of different \
         histories. Restore another backup"
    )]
    AnotherHistory { step: u64 },
    #[error(
        "two journals have different steps {step}. Keep only that of the agent which was active last"
    )]
    JournalsDiffer { step: u64 },
    #[error(
        "step {step} of the journal does not give its recorded header, so it was not replayed. Use \
         the release and the network file with which the agent ran"
    )]
    AnotherHeader { step: u64 },
    #[error(
        "step {step} was not replayed: {cause}. The store has accepted that send since it was \
         restored, and it has never left. Add `--cancel-conflicts` to remove such sends and undo \
         their debits"
    )]
    Conflict { step: u64, cause: String },
}
