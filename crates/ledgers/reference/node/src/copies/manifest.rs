//! A backup's manifest: the file beside its store that names its ledger, its newest block and its files.
//!
//! A missing file looks like pruning, and a missing end like a crash. So a backup that was copied in
//! part can pass a store's own checks, and only its manifest shows the loss.

use std::collections::BTreeMap;
use std::path::Path;
use std::{fs, io};

use bytes::Bytes;
use tidewater_ledger_store::{Disk, Error, PinnedStore, is_store_file};
use tidewater_net::{checksummed_file, durable_file};
use tidewater_protocol::{Decode, Digest, LedgerId};

use super::error::CopyError;
use super::ledger_copies::{MANIFEST, Position};
use crate::error::FatalError;

const VERSION: u16 = 2;
/// The first version lists no files, and has no checksum.
const FIRST_VERSION: u16 = 1;

pub(super) struct Manifest {
    pub ledger: LedgerId,
    pub newest: Position,
    /// The size of each of the store's files.
    files: BTreeMap<String, u64>,
}

impl Manifest {
    /// Writes the manifest of the verified copy in the folder `store`.
    pub fn write(store: &Path, ledger: LedgerId, newest: Position) -> Result<(), CopyError> {
        let disk = PinnedStore::open(store).map_err(FatalError::from)?;
        let sized = |name: String| disk.open(&name)?.size().map(|size| (name, size));
        let files = disk.list().and_then(|names| names.into_iter().map(sized).collect());
        let files: BTreeMap<_, _> = files.map_err(CopyError::file(store))?;
        let bytes = checksummed_file::encode(VERSION, &(ledger, newest.era, newest.height, files));
        let file = store.with_file_name(MANIFEST);
        durable_file::create(&file, &bytes).map_err(CopyError::file(&file))
    }

    /// Reads the manifest beside the folder `store`, if there is one. It changes nothing.
    pub fn read(store: &Path) -> Result<Option<Self>, CopyError> {
        let file = store.with_file_name(MANIFEST);
        let bytes = match fs::read(&file) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            bytes => bytes.map_err(CopyError::file(&file))?,
        };
        Self::decode(bytes.into()).map(Some).ok_or(CopyError::UnreadableManifest(file))
    }

    fn decode(bytes: Bytes) -> Option<Self> {
        if let Ok((FIRST_VERSION, ledger, era, height)) = Decode::from_bytes(bytes.clone()) {
            return Some(Self { ledger, newest: Position { era, height }, files: BTreeMap::new() });
        }
        let (body, _) = bytes.split_last_chunk().filter(|(it, sum)| Digest::of(it).0 == **sum)?;
        let Ok((VERSION, ledger, era, height, files)) = Decode::from_bytes(bytes.slice_ref(body))
        else {
            return None;
        };
        Some(Self { ledger, newest: Position { era, height }, files })
    }

    pub fn lists_files(&self) -> bool {
        !self.files.is_empty()
    }

    /// Fails if a listed file is missing from `disk`, or is shorter there. Open the store first, since
    /// that cuts off a damaged last frame.
    pub fn check_files(&self, disk: &dyn Disk) -> Result<(), Error> {
        // An earlier release also lists files that a store no longer has.
        self.files.iter().filter(|(name, _)| is_store_file(name)).try_for_each(|(name, listed)| {
            match disk.open(name).and_then(|file| file.size()) {
                Ok(size) if size >= *listed => Ok(()),
                Ok(size) => Err(format!("only {size} of its {listed} bytes are left")),
                Err(error) => Err(error.to_string()),
            }
            .map_err(|problem| Error::Corrupt { file: name.clone(), problem })
        })
    }
}

/// The name of the folder in which a backup keeps `ledger`'s store and manifest.
pub fn backup_folder(ledger: LedgerId) -> String {
    format!("ledger-{}", ledger.0)
}
