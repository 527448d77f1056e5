//! The `kinds` key, and the faults that mean nothing on a PostgreSQL or EVM ledger.

use tidewater_deploy::Kind;
use tidewater_net::NodeName;
use tidewater_protocol::LedgerId;
use toml::Spanned;

use super::{
    Action, Disk,
    fault::MAX_JOINS,
    spanned::{Key, SpannedError},
};

/// The most ledgers that a scenario starts with.
pub(super) const MAX_LEDGERS: u16 = 256;

/// The kind of every ledger, including those that join.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Kinds([Kind; MAX_LEDGERS as usize + MAX_JOINS]);

/// Fails on a kind that a scenario cannot start.
pub(super) fn playable(kind: &Spanned<Kind>) -> Result<Kind, SpannedError> {
    let why = "a scenario cannot start a third party's ledger: use reference, postgres or evm";
    Some(*kind.get_ref())
        .filter(|&it| it != Kind::Connector)
        .ok_or(SpannedError::at(kind.span(), why))
}

impl Default for Kinds {
    fn default() -> Self {
        Self([Kind::Reference; _])
    }
}

impl Kinds {
    /// Checks the list of a network with so many `ledgers`.
    pub(super) fn check(key: &Key<Vec<Spanned<Kind>>>, ledgers: u16) -> Result<Self, SpannedError> {
        let mut kinds = Self::default();
        for (id, kind) in (0..).zip(key.iter().flat_map(Spanned::get_ref)) {
            if id >= ledgers {
                let why = format!("there are only {ledgers} ledgers: raise `ledgers`");
                return Err(SpannedError::at(kind.span(), why));
            }
            kinds.set(id, playable(kind)?);
        }
        Ok(kinds)
    }

    pub(super) fn set(&mut self, ledger: u16, kind: Kind) {
        self.0[usize::from(ledger)] = kind;
    }

    /// The kinds of the first `ledgers`.
    pub fn first(&self, ledgers: u16) -> &[Kind] {
        &self.0[..ledgers.into()]
    }

    /// The kind of `ledger`.
    pub fn of(&self, ledger: LedgerId) -> Kind {
        self.0.get(ledger.index()).copied().unwrap_or_default()
    }

    /// Whether `ledger` is a PostgreSQL database.
    pub fn is_database(&self, ledger: LedgerId) -> bool {
        self.of(ledger) == Kind::Postgres
    }

    /// Whether `ledger` is an EVM chain.
    pub fn is_chain(&self, ledger: LedgerId) -> bool {
        self.of(ledger) == Kind::Evm
    }

    /// Whether both ends of a lane are reference ledgers, which alone have the example contract.
    pub fn carries_calls(&self, (source, destination): (u16, u16)) -> bool {
        [source, destination].iter().all(|&end| self.of(LedgerId(end)) == Kind::Reference)
    }

    /// Says why `action` means nothing on one of `who`, if it does not.
    pub(super) fn check_fault(&self, action: &Action, who: &[NodeName]) -> Result<(), String> {
        for &node in who {
            let (NodeName::Replica(ledger, _)
            | NodeName::Database(ledger)
            | NodeName::Chain(ledger)) = node
            else {
                continue;
            };
            let is_server_alone = !who.contains(&NodeName::Replica(ledger, 0));
            if self.is_chain(ledger)
                && let Some(why) = meaningless_on_chain(action, node, is_server_alone)
            {
                return Err(format!("ledger/{ledger} is an EVM ledger, which {why}"));
            }
            let why = match action {
                _ if !self.is_database(ledger) => continue,
                Action::Kill(Disk::Empty | Disk::Stale(_) | Disk::Damaged) => {
                    "has no other replica from which to repair its disk"
                }
                Action::Byzantine(_) | Action::Capture(_) => "has no Byzantine behaviours",
                Action::Abuse(_) => "takes no signed transactions from hostile users",
                Action::Throttle(throttle) if !throttle.sync.is_zero() => "has no `sync_ms`",
                Action::Throttle(throttle) if throttle.bytes_per_s.is_none() => continue,
                Action::Partition { .. } | Action::Delay { .. } | Action::Throttle(_)
                    if is_server_alone =>
                {
                    "reaches other nodes only through its agent"
                }
                _ => continue,
            };
            return Err(format!("ledger/{ledger} is a PostgreSQL ledger, which {why}"));
        }
        Ok(())
    }
}

/// Why `action` means nothing on `node`, which is an EVM ledger's chain or one of its sealers.
fn meaningless_on_chain(action: &Action, node: NodeName, is_alone: bool) -> Option<&'static str> {
    match action {
        Action::Byzantine(_) | Action::Capture(_) => Some("has no Byzantine behaviours"),
        Action::Abuse(_) => Some("has no hostile users"),
        _ if !matches!(node, NodeName::Chain(_)) => None,
        Action::Kill(Disk::Empty | Disk::Stale(_) | Disk::Damaged) => {
            Some("has no restore for its chain")
        }
        Action::Throttle(throttle) if !throttle.sync.is_zero() => {
            Some("has no `sync_ms` for its chain")
        }
        Action::Throttle(throttle) if throttle.bytes_per_s.is_none() => None,
        Action::Partition { .. } | Action::Delay { .. } | Action::Throttle(_) if is_alone => {
            Some("reaches other nodes only through its sealers")
        }
        _ => None,
    }
}
