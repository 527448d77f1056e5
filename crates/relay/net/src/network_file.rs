//! The network file, `network.toml`: everything that is needed to join a network or to verify its
//! proofs.
//!
//! The network's id is a digest of the relay's genesis: the committee, the register and three rules.
//! A reference ledger binds its accounts and parameters in its genesis block instead. So two nodes
//! that disagree on a key or a rule accept none of each other's signatures. The file is trusted.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    AccountAddress, Address, Addresses, AssetInfo, Committee, Digest, EntryLimits, LedgerId,
    LedgerInfo, LedgerKeys, LedgerKind, Rules, ValidatorInfo, VerifyError, VerifyingKey, faults,
};

use crate::{Contact, LedgerAccess, NodeName, Parameters};

/// One replica of a ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicaEntry {
    /// The key that it signs headers with, and proves in TLS.
    pub identity: VerifyingKey,
    /// The listening address, as `host:port`.
    pub address: String,
}

/// One member of a committee, and where it listens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValidatorEntry {
    /// What operators call it. Like its address, this is not part of the network's id.
    pub name: NodeName,
    /// Its keys.
    #[serde(flatten)]
    pub member: ValidatorInfo,
    /// The listening address, as `host:port`.
    pub address: String,
}

impl ValidatorEntry {
    /// Returns the members of `committee` with their addresses, by validator index.
    pub fn join(committee: &Committee, addresses: &Addresses) -> Vec<Self> {
        let pairs = committee.members().iter().cloned().zip(addresses.validators.iter().cloned());
        pairs
            .map(|(member, Address { number, endpoint })| Self {
                name: NodeName::Validator(number),
                member,
                address: endpoint,
            })
            .collect()
    }

    /// The committee that `validators` make, and its addresses.
    pub fn split(validators: &[Self]) -> Result<(Committee, Addresses), VerifyError> {
        let entry = |it: &Self| match it.name {
            NodeName::Validator(number) => {
                Ok((it.member.clone(), Address { number, endpoint: it.address.clone() }))
            }
            _ => Err(VerifyError::BadAddresses),
        };
        let (members, addresses) = validators.iter().map(entry).collect::<Result<_, _>>()?;
        let (committee, addresses) = (Committee::new(members)?, Addresses::new(addresses));
        addresses.check(committee.len(), &[]).map(|()| (committee, addresses))
    }

    /// Returns the validator's contact details.
    pub fn contact(&self) -> Contact {
        Contact {
            name: self.name.to_string(),
            address: self.address.clone(),
            identity: self.member.identity,
        }
    }
}

/// One ledger's archive, and where it listens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveEntry {
    /// The ledger whose messages it keeps.
    pub ledger: LedgerId,
    /// The key that it proves in TLS.
    pub identity: VerifyingKey,
    /// The listening address, as `host:port`.
    pub address: String,
}

impl ArchiveEntry {
    /// Returns the archive's contact details.
    pub fn contact(&self) -> Contact {
        let name = NodeName::Archive(self.ledger).to_string();
        Contact { name, address: self.address.clone(), identity: self.identity }
    }
}

/// One ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LedgerEntry {
    /// The ledger's name, such as `frankfurt`.
    pub name: String,
    /// The software that runs it.
    #[serde(default)]
    pub kind: LedgerKind,
    /// How many accounts a reference ledger opens with.
    #[serde(default)]
    pub accounts: u64,
    /// The SHA-256 of the file of their keys, 32 bytes each: see [`Network::keys_path`](crate::Network::keys_path).
    #[serde(default)]
    pub keys_digest: Digest,
    /// The accounts that have a name, such as an IBAN, as a second address: their numbers, by name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub addresses: BTreeMap<AccountAddress, u64>,
    /// The longest reference, text or call input that the ledger accepts, within
    /// [`LedgerInfo::PAYLOADS`].
    pub max_payload: u32,
    /// The ledger's own value for [`Parameters::max_clock_skew_ms`].
    pub max_clock_skew_ms: Option<u64>,
    /// The limits on the lanes into the ledger, unless they are the usual ones of its kind. Rules 1
    /// allow no others.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub limits: Option<EntryLimits>,
    /// The keys of the ledger's governors, who can order a governance recovery.
    pub governors: Vec<VerifyingKey>,
    /// How many governors must sign an order.
    pub governor_quorum: u16,
    /// Its replicas, by index.
    pub replicas: Vec<ReplicaEntry>,
}

/// The contents of a network file, not yet validated.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NetworkFile {
    /// The rules under which the network began. A later switch does not change this file.
    #[serde(default, skip_serializing_if = "Rules::is_first")]
    pub rules: Rules,
    /// The identity keys of the relayers whom nodes serve apart from the public. Anyone else may relay too.
    /// Like the addresses, this is not part of the network's id, and each operator may edit its own copy.
    #[serde(default)]
    pub relayers: Vec<VerifyingKey>,
    /// The identity keys of the clients, such as gateways and banks, whom nodes serve apart from the public.
    /// Each operator may edit this too. A node that is closed to the public serves no other client.
    #[serde(default)]
    pub clients: Vec<VerifyingKey>,
    /// Where to dial the nodes that have joined since genesis, by name, in place of the addresses that the
    /// committee decided on. Relayers, gateways and commands use it. Each operator may edit this too.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub addresses: BTreeMap<NodeName, String>,
    /// The changes of committee that an earlier release decided after attempt 0, by the digests of their
    /// proposals. `tidewater upgrade` lists them. This is not part of the network's id.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier_changes: Vec<Digest>,
    /// The operator's word that the lack of [`Self::access`] is meant, without which `tidewater upgrade` refuses.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub open: bool,
    /// Who may read each ledger, by its name (docs/operating/privacy.md). Without this table every ledger is open.
    /// It is not part of the network's id, and each operator may edit its own copy.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub access: Option<BTreeMap<String, LedgerAccess>>,
    /// The archives that commands and gateways ask for what the ledgers have pruned. They are not part of
    /// the network's id, and each operator may edit its own copy.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub archives: Vec<ArchiveEntry>,
    /// The ledgers' rules.
    pub parameters: Parameters,
    /// The ledgers, by id.
    pub ledgers: Vec<LedgerEntry>,
    /// The assets, by id.
    pub assets: Vec<AssetInfo>,
    /// The genesis committee, by validator index.
    pub validators: Vec<ValidatorEntry>,
}

impl NetworkFile {
    pub(crate) fn min_committee(&self) -> u16 {
        self.parameters.min_committee.unwrap_or((3 * faults(self.validators.len()) + 1) as u16)
    }
}

impl LedgerEntry {
    /// The default `max_payload`.
    pub const MAX_PAYLOAD: u32 = LedgerInfo::MAX_PAYLOAD;

    /// The entry for a registered ledger with no accounts, whose replicas listen at `addresses`.
    pub fn new(info: &LedgerInfo, addresses: impl IntoIterator<Item = String>) -> Self {
        let replica = |(&identity, address)| ReplicaEntry { identity, address };
        Self {
            name: info.name.clone(),
            kind: info.kind,
            accounts: 0,
            addresses: BTreeMap::new(),
            keys_digest: Digest::default(),
            max_payload: info.max_payload,
            limits: info.own_limits,
            max_clock_skew_ms: Some(info.max_clock_skew_ms),
            governors: info.first_keys.governors.clone(),
            governor_quorum: info.first_keys.governor_quorum,
            replicas: info.first_keys.replicas.iter().zip(addresses).map(replica).collect(),
        }
    }

    /// The ledger's entry in the register.
    pub fn info(&self, parameters: &Parameters) -> LedgerInfo {
        LedgerInfo {
            name: self.name.clone(),
            kind: self.kind,
            first_keys: LedgerKeys {
                replicas: self.replicas.iter().map(|replica| replica.identity).collect(),
                governors: self.governors.clone(),
                governor_quorum: self.governor_quorum,
            },
            max_clock_skew_ms: self.max_clock_skew_ms.unwrap_or(parameters.max_clock_skew_ms),
            max_payload: self.max_payload,
            own_limits: self.limits,
        }
    }
}
