//! The identity file, which names the store's network and ledger, its format version and its
//! current generation.
//!
//! Replacing this file atomically installs a restored generation. Its version applies to every file
//! in the directory, because their checksums depend on its salt. Nothing can be read without the
//! salt, so the file holds two copies.

use std::ops::Range;

use tidewater_protocol::{Digest, LedgerId, NetworkId, canonical};

use crate::log::{Log, TEMP_SUFFIX};
use crate::volume::{self, Kind, PERMANENT, Volume};
use crate::{Error, Options, Result};

/// Each frame of the file begins with the version, in every release.
const VERSION: u16 = 10;
/// The same layout without a file list, in a store whose blocks have not been checked under this
/// release's rules.
pub const EARLIER_VERSIONS: Range<u16> = 6..VERSION;
const COPIES: usize = 2;

#[derive(Clone, Copy)]
pub struct Identity {
    pub network: NetworkId,
    pub ledger: LedgerId,
    genesis: Digest,
    pub salt: u64,
    pub generation: u64,
}

canonical!(struct Identity { network, ledger, genesis, salt, generation });

impl Identity {
    /// Reads the identity, or creates one if the directory holds no store.
    pub fn establish(root: &Volume, options: &Options) -> Result<Self> {
        let (names, name) = (root.names()?, root.name(Kind::Identity, &[]));
        let Options { network, ledger, genesis, .. } = *options;
        if !names.iter().any(|name| volume::parse(name).is_some()) {
            let salt = root.change(&name, |disk| Ok(disk.salt()))?;
            let identity = Self { network, ledger, genesis, salt, generation: PERMANENT + 1 };
            return identity.save(root).map(|()| identity);
        }
        let found = Self::salvage(root, options)?;
        Log::replay(&root.open(&name)?, |_, _| Ok(()))?;
        // A killed process may have left directory entries that are visible but not durable.
        root.sync()?;
        let is_temporary =
            |name: &&String| name.strip_suffix(TEMP_SUFFIX).and_then(volume::parse).is_some();
        names.iter().filter(is_temporary).try_for_each(|name| root.remove(name))?;
        Ok(found)
    }

    /// Reads any intact copy of the identity, and changes nothing.
    pub fn salvage(root: &Volume, options: &Options) -> Result<Self> {
        match Self::read(root)? {
            (version, _) if EARLIER_VERSIONS.contains(&version) => Err(Error::NotUpgraded),
            (_, found) => found.checked(options),
        }
    }

    /// Reads the version and the identity from any intact copy.
    pub fn read(root: &Volume) -> Result<(u16, Self)> {
        let (file, mut intact) = (root.open(&root.name(Kind::Identity, &[]))?, None);
        Log::salvage(&file, |_, payload| _ = intact.get_or_insert(payload))?;
        let payload = intact.ok_or_else(|| file.damaged(0))?;
        match file.decode(payload.slice(..payload.len().min(2)))? {
            known if known == VERSION || EARLIER_VERSIONS.contains(&known) => {
                Ok((known, file.decode(payload.slice(2..))?))
            }
            found => Err(Error::UnknownVersion { what: "the store", found, known: VERSION }),
        }
    }

    /// Fails unless this is the identity that `options` describe.
    pub fn checked(self, options: &Options) -> Result<Self> {
        if (self.network, self.ledger) != (options.network, options.ledger) {
            return Err(Error::Foreign { network: self.network, ledger: self.ledger });
        }
        if self.genesis != options.genesis {
            return Err(Error::OtherGenesis);
        }
        Ok(self)
    }

    pub fn with_generation(self, generation: u64) -> Self {
        Self { generation, ..self }
    }

    pub fn save(&self, root: &Volume) -> Result<()> {
        let mut log = Log::create(root, &root.name(Kind::Identity, &[]))?;
        for _ in 0..COPIES {
            log.push(&(VERSION, self));
        }
        log.sync()
    }
}
