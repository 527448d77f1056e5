//! The two newest snapshots of the ledger state. Each is written atomically.
//!
//! A snapshot file holds a frame for the manifest, one for each chunk, and one for the outbox
//! positions. The manifest and chunks are identical on every honest replica, while the positions
//! are local. A second file holds its certificate, once f + 1 replicas have signed the manifest.

use std::time::Duration;

use bytes::Bytes;
use parking_lot::RwLock;
use tidewater_ledger_state::{READABLE_SNAPSHOTS, SNAPSHOT_VERSION, snapshot_upgraded_at};
use tidewater_protocol::{
    Digest, Encode, Height, MAX_LEDGERS, Signature, SigningKey, VerifyingKey, canonical, faults,
};

use crate::frame::{FrameFile, OVERHEAD};
use crate::log::Log;
use crate::outbox::LanePosition;
use crate::volume::{Kind, Volume};
use crate::{Error, Result};

/// The number of snapshots kept. A peer can download the older one until the next is saved.
pub const SNAPSHOTS_KEPT: usize = 2;

/// The tag under which a replica signs a manifest. The header in it names the network and the ledger.
const MANIFEST_TAG: &str = "tidewater/snapshot/1";

const CHUNK_BYTES: usize = 256 << 10;

/// The pause after each chunk, and the limit on the sum of the pauses. All replicas on a machine
/// save at about the same time, so the pauses leave the disk free for their blocks. The limit ends
/// each save long before the next is due.
const PAUSE: Duration = Duration::from_millis(80);
const MAX_TOTAL_PAUSE: Duration = Duration::from_secs(6);

/// Whether a snapshot is saved at full speed, or with pauses.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WriteSpeed {
    Full,
    Throttled,
}

/// The description of a snapshot. Once it is trusted, the chunks and lanes can be verified against
/// it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Manifest {
    /// The height of the last block that the snapshot includes.
    pub height: Height,
    /// The digest of that block's header.
    pub header: Digest,
    /// The acknowledged count of each outbound lane.
    pub acknowledged: Vec<u64>,
    /// The snapshot's length in bytes.
    pub length: u64,
    /// The digest of each 256 KiB chunk.
    pub chunks: Vec<Digest>,
}

canonical!(struct Manifest { height, header, acknowledged <= MAX_LEDGERS, length, chunks });

/// A trusted manifest, and the verified prefix of its state.
pub(crate) struct SnapshotDownload {
    pub manifest: Manifest,
    pub state: Vec<u8>,
    pub chunks: usize,
}

impl Manifest {
    pub(crate) fn new(
        height: Height,
        header: Digest,
        acknowledged: Vec<u64>,
        state: &[u8],
    ) -> Self {
        let chunks = state.chunks(CHUNK_BYTES).map(Digest::of).collect();
        Self { height, header, acknowledged, length: state.len() as u64, chunks }
    }

    /// A replica's signature, which says that it holds this snapshot.
    pub fn sign(&self, key: &SigningKey) -> Signature {
        key.sign(MANIFEST_TAG, &self.to_bytes())
    }

    /// The certificate that `signatures` make, if f + 1 of the ledger's `replicas` have signed. One of
    /// those is honest, so the certificate stands for as many offers of the snapshot.
    pub fn certificate(
        &self,
        replicas: &[VerifyingKey],
        signatures: &[(u16, Signature)],
    ) -> Option<SnapshotCertificate> {
        let bytes = self.to_bytes();
        let valid = (0..).zip(replicas).filter_map(|(replica, key)| {
            let (_, signature) = signatures.iter().find(|(by, _)| *by == replica)?;
            key.verify(MANIFEST_TAG, &bytes, signature).ok().map(|()| (replica, *signature))
        });
        let needed = faults(replicas.len()) + 1;
        Some(Vec::from_iter(valid.take(needed))).filter(|it| it.len() == needed)
    }
}

/// The signatures of f + 1 replicas on a manifest, each with its signer's index.
pub type SnapshotCertificate = Vec<(u16, Signature)>;

#[derive(Clone)]
pub struct Snapshot {
    pub manifest: Manifest,
    pub certificate: Option<SnapshotCertificate>,
    /// See [`crate::Store::upgraded_at`]. It is 0 if the first chunk cannot be read.
    upgraded_at: Height,
    file: FrameFile,
    first_chunk: u64,
}

impl Snapshot {
    fn open(volume: &Volume, height: u64) -> Result<Self> {
        let file = volume.open(&volume.name(Kind::Snapshot, &[height]))?;
        let (manifest, first_chunk) = file.payload(0)?;
        // A certificate that cannot be read is collected again.
        let certificate = read_certificate(volume, height).ok();
        let beginning = file.payload(first_chunk).map(|(chunk, _)| chunk).unwrap_or_default();
        let upgraded_at = snapshot_upgraded_at(beginning, Height(height)).unwrap_or_default();
        Ok(Self { manifest: file.decode(manifest)?, certificate, upgraded_at, file, first_chunk })
    }

    pub fn chunk(&self, index: u32) -> Result<Option<Bytes>> {
        let offset = self.first_chunk + u64::from(index) * (OVERHEAD + CHUNK_BYTES) as u64;
        let exists = (index as usize) < self.manifest.chunks.len();
        exists.then(|| Ok(self.file.payload(offset)?.0)).transpose()
    }

    pub fn state(&self) -> Result<Bytes> {
        let mut state = Vec::new();
        for index in 0.. {
            let Some(chunk) = self.chunk(index)? else { break };
            state.extend_from_slice(&chunk);
        }
        Ok(state.into())
    }

    pub fn positions(&self) -> Result<Vec<LanePosition>> {
        let frames = (self.manifest.chunks.len() * OVERHEAD) as u64;
        self.file.get((self.first_chunk + frames).saturating_add(self.manifest.length))
    }
}

fn read_certificate(volume: &Volume, height: u64) -> Result<SnapshotCertificate> {
    volume.open(&volume.name(Kind::Certificate, &[height]))?.get(0)
}

/// Fails unless this release can read a state snapshot that begins with these bytes.
pub fn check_version(state: &[u8]) -> Result<()> {
    let known = SNAPSHOT_VERSION.into();
    match state.first() {
        Some(&found) if !READABLE_SNAPSHOTS.contains(&found) => {
            Err(Error::UnknownVersion { what: "a snapshot", found: found.into(), known })
        }
        _ => Ok(()),
    }
}

pub struct Snapshots {
    volume: Volume,
    /// Oldest first.
    kept: RwLock<Vec<Snapshot>>,
}

impl Snapshots {
    pub fn open(volume: Volume) -> Result<Self> {
        let heights = volume.list::<1>(Kind::Snapshot)?.concat();
        let kept = heights.into_iter().map(|height| Snapshot::open(&volume, height));
        let snapshots = Self { kept: RwLock::new(kept.collect::<Result<_>>()?), volume };
        snapshots.remove_surplus().map(|()| snapshots)
    }

    /// Opens the snapshots whose manifests are intact, and removes none.
    pub fn salvage(volume: Volume) -> Result<Self> {
        let heights = volume.list::<1>(Kind::Snapshot)?.concat();
        let kept = heights.into_iter().flat_map(|height| Snapshot::open(&volume, height));
        Ok(Self { kept: RwLock::new(kept.collect()), volume })
    }

    /// Fails if an intact snapshot is of a version that this release cannot read.
    pub fn check_versions(&self) -> Result<()> {
        let mut beginnings = self.kept().into_iter().filter_map(|it| it.chunk(0).ok()?);
        beginnings.try_for_each(|chunk| check_version(&chunk))
    }

    pub fn kept(&self) -> Vec<Snapshot> {
        self.kept.read().clone()
    }

    pub fn upgraded_at(&self) -> Height {
        self.kept.read().iter().map(|it| it.upgraded_at).max().unwrap_or_default()
    }

    pub fn newest(&self) -> Option<Snapshot> {
        self.kept.read().last().cloned()
    }

    /// Saves a snapshot that is newer than all others. The lanes must have been synced up to
    /// `marks`.
    pub fn save(
        &self,
        manifest: &Manifest,
        state: &[u8],
        positions: &[LanePosition],
        speed: WriteSpeed,
    ) -> Result<()> {
        self.volume.sync()?;
        let name = self.volume.name(Kind::Snapshot, &[manifest.height.0]);
        let mut log = Log::create(&self.volume, &name)?;
        log.push(manifest);
        for chunk in state.chunks(CHUNK_BYTES) {
            log.push_with(|payload| payload.extend_from_slice(chunk));
            log.sync_if_large()?;
            if speed == WriteSpeed::Throttled && chunk.len() == CHUNK_BYTES {
                self.volume.pause(PAUSE.min(MAX_TOTAL_PAUSE.div_f64(manifest.chunks.len() as f64)));
            }
        }
        log.push(&positions);
        log.sync()?;
        let snapshot = Snapshot::open(&self.volume, manifest.height.0)?;
        self.kept.write().push(snapshot);
        self.remove_surplus()
    }

    /// Durably adds the certificate of the snapshot at `height`, if that is still kept.
    pub fn certify(&self, height: Height, certificate: SnapshotCertificate) -> Result<()> {
        let is_it = |snapshot: &Snapshot| snapshot.manifest.height == height;
        let Some(index) = self.kept.read().iter().position(is_it) else { return Ok(()) };
        let mut log = Log::create(&self.volume, &self.volume.name(Kind::Certificate, &[height.0]))?;
        log.push(&certificate);
        log.sync()?;
        self.kept.write()[index].certificate = Some(certificate);
        Ok(())
    }

    /// The certificate of the snapshot at `height`, if it is held and its file cannot be read.
    pub fn unsaved_certificate(&self, height: Height) -> Option<SnapshotCertificate> {
        let snapshot = self.kept().into_iter().find(|it| it.manifest.height == height)?;
        snapshot.certificate.filter(|_| read_certificate(&self.volume, height.0).is_err())
    }

    fn remove_surplus(&self) -> Result<()> {
        while self.kept.read().len() > SNAPSHOTS_KEPT {
            let old = self.kept.write().remove(0);
            let certificate = self.volume.name(Kind::Certificate, &[old.manifest.height.0]);
            if self.volume.names()?.contains(&certificate) {
                self.volume.remove(&certificate)?;
            }
            self.volume.remove(&old.file.name)?;
        }
        Ok(())
    }
}
