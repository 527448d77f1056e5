//! The ways to misbehave that a scenario can name.

use std::fmt;

use serde::{Deserialize, Serialize};
use tidewater_net::NodeName;

/// A way to misbehave. `testing/scenarios/README.md` says what each means for each role.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[expect(missing_docs, reason = "that page documents each")]
pub enum Behaviour {
    Silent,
    Slow,
    Selective,
    Equivocate,
    Forge,
    Premature,
    Garbage,
    Flood,
    Replay,
    Reorder,
    Skip,
    Tamper,
    Misroute,
    Nibble,
    Stall,
    Lie,
    Censor,
    Omit,
    Clock,
    Oversize,
    Starve,
    Mint,
    Usurp,
    Bloat,
    Fork,
    Frame,
    Junk,
    Rejects,
    Bulk,
    Compute,
    Amplify,
    Deploy,
    State,
    Forward,
    Bounce,
    Queries,
    Connections,
    Keys,
    Trickle,
}

impl Behaviour {
    /// The behaviours of hostile users.
    pub const OF_USERS: [Self; 12] = [
        Self::Junk,
        Self::Rejects,
        Self::Bulk,
        Self::Compute,
        Self::Amplify,
        Self::Deploy,
        Self::State,
        Self::Forward,
        Self::Bounce,
        Self::Queries,
        Self::Connections,
        Self::Keys,
    ];

    /// The behaviours of a captured ledger.
    pub const OF_CAPTURE: [Self; 5] =
        [Self::Mint, Self::Usurp, Self::Bloat, Self::Fork, Self::Frame];

    /// The behaviours open to a node of this role.
    pub fn open_to(node: NodeName) -> &'static [Self] {
        use Behaviour::*;
        match node {
            NodeName::Validator(_) => {
                &[Silent, Slow, Selective, Equivocate, Forge, Premature, Garbage, Flood, Usurp]
            }
            NodeName::Database(_) | NodeName::Chain(_) | NodeName::Archive(_) => &[],
            NodeName::Relayer(_) => {
                &[Replay, Reorder, Skip, Tamper, Misroute, Forge, Nibble, Stall, Flood, Junk]
            }
            NodeName::Replica { .. } => {
                &[Equivocate, Lie, Censor, Flood, Forge, Omit, Clock, Garbage, Oversize, Starve]
            }
        }
    }
}

impl fmt::Display for Behaviour {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{self:?}").to_lowercase())
    }
}
