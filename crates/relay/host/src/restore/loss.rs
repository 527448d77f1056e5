//! The extent of a restore's loss on one lane, which both the relay state and its summaries hold.

use tidewater_protocol::{Era, Sequence, canonical};

/// Where the lost history of one outbound lane begins and ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Loss {
    /// The era of the backup.
    pub backup_era: Era,
    /// The lane's size in the backup. Every later message of an era before `new_era` is lost.
    pub sent: Sequence,
    /// The era that began when the lost blocks were abandoned.
    pub new_era: Era,
}

canonical!(struct Loss { backup_era, sent, new_era });
