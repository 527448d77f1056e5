//! The access rule for every read of a ledger (docs/operating/privacy.md).
//!
//! Each call names the [`Scope`] of what it shows, and [`ReadPolicy`] gives each key its [`Rights`].
//! A node goes by its own copy of the network file.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewater_protocol::{Genesis, LedgerId, Register, VerifyingKey};

/// One ledger's table under `[access]` in the network file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct LedgerAccess {
    /// Whether anybody may read all that the ledger holds.
    pub open: bool,
    /// The ledger's own keys, besides those of its replicas and governors.
    pub readers: Vec<VerifyingKey>,
    /// The relayers that may read only its messages to one destination, by that destination's name.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub relayers: BTreeMap<String, Vec<VerifyingKey>>,
}

/// The part of a ledger that a call shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    /// Headers, certificates, consistency proofs and evidence.
    Public,
    /// The messages to this ledger.
    MessagesTo(LedgerId),
    /// The deliveries, outcomes and positions of the lanes to and from this ledger.
    LanesWith(LedgerId),
    /// Balances, transactions and whole blocks.
    Ledger,
}

impl Scope {
    /// The error message for a caller with `key` that may not read this part of `ledger`.
    pub fn refusal(
        self,
        register: &Register,
        ledger: LedgerId,
        key: Option<VerifyingKey>,
    ) -> String {
        let name = register.ledger_name(ledger);
        let (what, others) = match self {
            Self::Public | Self::Ledger => (
                "its accounts, transactions, blocks and limits".into(),
                "Another ledger's key goes under `readers` in that ledger's table".into(),
            ),
            Self::LanesWith(peer) | Self::MessagesTo(peer) => {
                let peer = register.ledger_name(peer);
                let mut others = format!("A key of {peer} goes under `readers` in [access.{peer}]");
                if let Self::MessagesTo(_) = self {
                    others +=
                        &format!(", and a relayer's under `relayers.{peer}` in [access.{name}]");
                }
                (format!("its payments with {peer}"), others)
            }
        };
        let (whom, first) = match key {
            Some(key) => (format!("the key {key}"), ""),
            None => (
                "a caller without a key".into(),
                "Make one with `tidewater keys new client.key`, beside your network.toml. ",
            ),
        };
        format!(
            "ledger {name} does not show {what} to {whom}. {first}List the key in the network.toml \
             of each of {name}'s nodes, and restart them. {others}, which shows only those lanes. Only \
             {name}'s own keys go under `readers` in [access.{name}], which shows all that it holds"
        )
    }
}

/// What one caller may read of one ledger.
#[derive(Clone, Debug, Default)]
pub struct Rights {
    reads_all: bool,
    /// The other ledgers of which the key is an own key.
    peers: BTreeSet<LedgerId>,
    /// The destinations for which the key is listed as a relayer.
    relays_to: BTreeSet<LedgerId>,
}

impl Rights {
    /// Whether the caller may read `scope`.
    pub fn allow(&self, scope: Scope) -> bool {
        self.reads_all
            || match scope {
                Scope::Public => true,
                Scope::MessagesTo(it) => self.peers.contains(&it) || self.relays_to.contains(&it),
                Scope::LanesWith(it) => self.peers.contains(&it),
                Scope::Ledger => false,
            }
    }
}

/// The network file's lists of who may read. The default lists nobody.
#[derive(Clone, Debug, Default)]
pub struct ReadPolicy {
    /// Whether the file has no `[access]`, which makes every ledger open.
    pub(crate) is_open: bool,
    /// The relayers of every destination.
    pub(crate) relayers: Vec<VerifyingKey>,
    pub(crate) ledgers: BTreeMap<String, LedgerAccess>,
}

impl ReadPolicy {
    /// Whether `key` is listed as a relayer of the messages to the ledger named `destination`.
    pub fn relays_to(&self, destination: &str, key: &VerifyingKey) -> bool {
        let sharded = self.ledgers.values().flat_map(|it| &it.relayers);
        let mut sharded = sharded.filter(|(name, _)| name.eq_ignore_ascii_case(destination));
        self.relayers.contains(key) || sharded.any(|(_, keys)| keys.contains(key))
    }

    /// Returns what the holder of `key` may read of `ledger`. A name that is not in the register
    /// grants nothing, so a ledger can be listed before it joins.
    pub fn rights(&self, genesis: &Genesis, ledger: LedgerId, key: Option<VerifyingKey>) -> Rights {
        let mut rights = Rights { reads_all: self.is_open, ..Rights::default() };
        if self.is_open {
            return rights;
        }
        let is_in = |keys: &[VerifyingKey]| key.is_some_and(|key| keys.contains(&key));
        let is_own = |id: &LedgerId| {
            genesis.keys(*id).is_ok_and(|it| is_in(&it.replicas) || is_in(&it.governors))
        };
        let register = &genesis.register;
        rights.peers.extend(register.ledger_ids().filter(is_own));
        if is_in(&self.relayers) {
            rights.relays_to.extend(register.ledger_ids());
        }
        for (name, access) in &self.ledgers {
            let id = || register.find_ledger(name);
            rights.reads_all |= access.open && id() == Some(ledger);
            rights.peers.extend(is_in(&access.readers).then(id).flatten());
            // Only a lane's source chooses its relayers.
            let lists = access.relayers.iter().filter(|it| is_in(it.1) && id() == Some(ledger));
            rights.relays_to.extend(lists.filter_map(|(to, _)| register.find_ledger(to)));
        }
        rights.reads_all |= rights.peers.remove(&ledger);
        rights
    }
}
