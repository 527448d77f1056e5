//! The one file that says whose data this is, and which generation of it counts.
//!
//! Replacing it is the single step that installs a restored generation.

use tidewater_proof::{Decode, Encode, LedgerId, NetworkId, canonical};

use crate::log::{DRAFT, Log};
use crate::volume::{self, Kind, LASTING, Volume};
use crate::{Disk, Error, Options, Result};

const FORMAT: u16 = 1;
const ASIDE: &str = "aside.";

#[derive(Clone, Copy)]
pub struct Identity {
    network: NetworkId,
    ledger: LedgerId,
    pub salt: u64,
    pub generation: u64,
}

canonical!(struct Identity { network, ledger, salt, generation });

impl Identity {
    /// Reads the identity, or gives one to a folder that holds no store.
    pub fn establish(root: &Volume, options: &Options) -> Result<Self> {
        let (names, name) = (root.names()?, root.name(Kind::Identity, &[]));
        let (network, ledger) = (options.network, options.ledger);
        if !names.iter().any(|name| volume::parse(name).is_some()) {
            let salt = root.change(&name, |disk| Ok(disk.salt()))?;
            let identity = Self { network, ledger, salt, generation: LASTING + 1 };
            return identity.save(root).map(|()| identity);
        }
        let file = root.open(&name)?;
        let (format, next) = file.payload(0)?;
        match u16::from_bytes(format).unwrap_or_default() {
            FORMAT => {}
            found => return Err(Error::Format { found, known: FORMAT }),
        }
        let found: Self = file.get(next)?;
        if (found.network, found.ledger) != (network, ledger) {
            return Err(Error::Foreign { network: found.network, ledger: found.ledger });
        }
        // A killed process may have left names that are visible and not yet durable.
        root.sync()?;
        let is_draft = |name: &&String| name.strip_suffix(DRAFT).and_then(volume::parse).is_some();
        names.iter().filter(is_draft).try_for_each(|name| root.remove(name))?;
        Ok(found)
    }

    pub fn with_generation(self, generation: u64) -> Self {
        Self { generation, ..self }
    }

    pub fn save(&self, root: &Volume) -> Result<()> {
        let mut log = Log::draft(root, &root.name(Kind::Identity, &[]))?;
        log.push_with(|payload| FORMAT.encode(payload));
        log.push(self);
        log.sync()
    }
}

/// Renames the store's files, in place of any that were set aside before.
/// The identity goes first, so that a store that is half set aside is corrupt.
pub fn set_aside(disk: &dyn Disk) -> std::io::Result<()> {
    let names = disk.list()?;
    let mut ours: Vec<_> = names.iter().filter(|name| volume::parse(name).is_some()).collect();
    ours.sort_by_key(|name| !name.starts_with("identity"));
    if !ours.is_empty() {
        names.iter().filter(|name| name.starts_with(ASIDE)).try_for_each(|old| disk.remove(old))?;
    }
    ours.into_iter().try_for_each(|name| {
        disk.rename(name, &format!("{ASIDE}{name}"))?;
        disk.sync()
    })
}
