//! Generates the nodes' keys. The secret keys stay in their host's directory, and the public keys
//! go into genesis.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tidewater_net::{NodeName, ReplicaEntry, ValidatorEntry, keyfile, versioned_toml};
use tidewater_protocol::{
    CompactSignature, PublicKey, SigningKey, ValidatorInfo, VerifyingKey, VoteKey,
};

use crate::error::{At, Error, Result};
use crate::files;
use crate::layout::{data_folder, file_stem, identity_file, vote_file};

/// The public keys of a host's nodes, which its operator supplies for genesis.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PublicKeys(BTreeMap<NodeName, NodePublicKeys>);

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct NodePublicKeys {
    identity: VerifyingKey,
    key: Option<PublicKey>,
    batch_key: Option<VerifyingKey>,
    possession: Option<CompactSignature>,
}

impl PublicKeys {
    /// Generates these nodes' secret keys in a host's directory. It never overwrites a key.
    pub fn make(host: &Path, names: impl IntoIterator<Item = NodeName>) -> Result<Self> {
        Self::make_or_reuse(host, names, |_| false)
    }

    /// Like [`Self::make`], but keeps the keys of each node that has neither a configuration nor data.
    pub fn make_or_resume(host: &Path, names: impl IntoIterator<Item = NodeName>) -> Result<Self> {
        let files = |name| [host.join(file_stem(name) + ".toml"), host.join(data_folder(name))];
        Self::make_or_reuse(host, names, |name| files(name).iter().all(|it| files::is_absent(it)))
    }

    /// Like [`Self::make`], but takes the keys that a failed attempt has left for a node that `may_reuse` them.
    pub(crate) fn make_or_reuse(
        host: &Path,
        names: impl IntoIterator<Item = NodeName>,
        may_reuse: impl Fn(NodeName) -> bool,
    ) -> Result<Self> {
        files::folder(host)?;
        let folder = host.join("keys");
        files::private_folder(&folder)?;
        // Another attempt would take this one's unfinished files for leftovers.
        let lock = File::open(&folder).at(&folder)?;
        lock.lock().at(&folder)?;
        let mut keys = BTreeMap::new();
        for name in names
            .into_iter()
            .filter(|name| !matches!(name, NodeName::Database(_) | NodeName::Chain(_)))
        {
            let [identity_path, vote_path] =
                [identity_file(name), vote_file(name)].map(|it| host.join(it));
            let identity = if may_reuse(name) && identity_path.exists() {
                keyfile::read_signing_key(&identity_path)?
            } else {
                let identity = SigningKey::from_seed(rand::random());
                // The marker comes first, since a key that exists may have voted, and never gets one.
                if matches!(name, NodeName::Replica(..)) && files::is_absent(&identity_path) {
                    keyfile::write_first_start_marker(&identity_path)?;
                }
                keyfile::write_signing_key(&identity_path, &identity)?;
                identity
            };
            let vote = match name {
                NodeName::Validator(_) if may_reuse(name) && vote_path.exists() => {
                    Some(keyfile::read_vote_key(&vote_path)?)
                }
                NodeName::Validator(_) => {
                    let vote = VoteKey::from_seed(rand::random());
                    keyfile::write_vote_key(&vote_path, &vote)?;
                    Some(vote)
                }
                _ => None,
            };
            let public = NodePublicKeys {
                identity: identity.verifying_key(),
                key: vote.as_ref().map(VoteKey::public_key),
                batch_key: vote.as_ref().map(|vote| vote.batch_key().verifying_key()),
                possession: vote.as_ref().map(VoteKey::possession),
            };
            keys.insert(name, public);
        }
        Ok(Self(keys))
    }

    /// Writes the file that a topology's `public_keys` names.
    pub fn save(&self, path: &Path) -> Result<()> {
        files::write(path, versioned_toml::to_string(self).at(path)?)
    }

    /// A validator's entry in a committee.
    pub fn member(&self, name: NodeName, address: &str) -> Result<ValidatorEntry> {
        let NodePublicKeys { identity, key, batch_key, possession } = self.of(name)?.clone();
        let ((key, batch_key), possession) =
            key.zip(batch_key).zip(possession).ok_or_else(|| missing(name))?;
        Ok(ValidatorEntry {
            name,
            member: ValidatorInfo { key, batch_key, possession, identity },
            address: address.into(),
        })
    }

    pub(crate) fn replica(&self, name: NodeName, address: &str) -> Result<ReplicaEntry> {
        Ok(ReplicaEntry { identity: self.of(name)?.identity, address: address.into() })
    }

    pub(crate) fn identity(&self, name: NodeName) -> Result<VerifyingKey> {
        Ok(self.of(name)?.identity)
    }

    fn of(&self, name: NodeName) -> Result<&NodePublicKeys> {
        self.0.get(&name).ok_or_else(|| missing(name))
    }
}

fn missing(name: NodeName) -> Error {
    Error::Invalid(format!(
        "the public keys supplied for {name}'s host do not include {name}: its operator generates them with `tidewater keys host`"
    ))
}
