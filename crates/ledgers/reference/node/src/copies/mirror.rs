//! Opens a replica's store together with its mirror. The newer intact one of the two overwrites the other.

use std::path::Path;
use std::sync::Arc;

use tidewater_ledger_store::{Directory, Disk, Mirrored, PinnedStore, is_store_file};

use super::error::CopyError;
use super::ledger_copies::LedgerCopies;
use super::restore::check_one_branch;
use crate::config::Config;
use crate::error::FatalError;
use crate::store_seal;

impl Config {
    /// Locks the disk of the replica's store, and that of its mirror if it has one.
    pub(crate) fn open_disk(&self) -> Result<Arc<dyn Disk>, FatalError> {
        let store = self.store_folder();
        let Some(mirror) = &self.mirror else { return Ok(Arc::new(Directory::open(store)?)) };
        LedgerCopies::new(vec![(0, self.clone())], &[])
            .and_then(|copies| copies.open_mirrored([&store, mirror], &self.key))
            .map_err(|error| FatalError::Mirror(error.into()))
    }
}

impl LedgerCopies {
    fn open_mirrored(&self, folders: [&Path; 2], key: &Path) -> Result<Arc<dyn Disk>, CopyError> {
        // A missing folder may be a volume that is not mounted.
        for entry in folders[1].read_dir().map_err(CopyError::file(folders[1]))?.flatten() {
            let name = entry.file_name().to_string_lossy().into_owned();
            let is_known = ["lock", "lost+found", Mirrored::INCOMPLETE].contains(&&*name);
            if !is_known && !store_seal::is_seal(&name) && !is_store_file(&name) {
                return Err(CopyError::ForeignFile(entry.path()));
            }
        }
        let lock = |folder| Directory::open(folder).map(Arc::new).map_err(FatalError::from);
        let disks: [Arc<dyn Disk>; 2] = [lock(folders[0])?, lock(folders[1])?];
        let (mut copies, mut intact, mut damage) = (Vec::new(), Vec::new(), None);
        for (index, (folder, disk)) in folders.into_iter().zip(&disks).enumerate() {
            let is_incomplete =
                Mirrored::is_incomplete(&**disk).map_err(CopyError::file(folder))?;
            if is_incomplete || !PinnedStore::exists(folder) {
                continue;
            }
            let verified = self.read(folder).and_then(|copy| {
                let verified = self.verify(disk.clone());
                intact.extend(verified.is_ok().then_some((index, copies.len())));
                copies.extend(copy);
                verified.map_err(|error| CopyError::of_store(folder, error))
            });
            match verified {
                Err(error @ CopyError::Damaged(..)) => damage = Some(error),
                verified => drop(verified?),
            }
        }
        let intact = intact.into_iter().filter_map(|(index, at)| Some((index, copies.get(at)?)));
        let source = match intact.max_by_key(|(_, copy)| copy.newest) {
            Some((index, newest)) => {
                copies.iter().try_for_each(|it| check_one_branch(it, newest))?;
                if let Some(damage) = damage {
                    // The damage may hide how far that copy reached.
                    if !store_seal::is_current(folders[index], key, &newest.store)
                        || copies.iter().any(|it| it.newest_final() > newest.newest)
                    {
                        return Err(CopyError::MaybeNewer(damage.into()));
                    }
                    tidewater_net::checksummed_file::DAMAGE.inc();
                    tracing::error!("{damage}; replacing it by the other copy");
                }
                index
            }
            None if folders.into_iter().any(PinnedStore::exists) => {
                return Err(damage.unwrap_or(CopyError::NoStore));
            }
            None => 0,
        };
        let mirrored = Mirrored::new(disks, source, |name| !is_store_file(name));
        Ok(Arc::new(mirrored.map_err(CopyError::file(folders[1 - source]))?))
    }
}
