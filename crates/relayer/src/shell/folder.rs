//! A relayer's files: each piece of evidence, and how far each ledger has been
//! reviewed. Evidence is synced and appears whole. The rest may be lost, which costs a second look.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use tidewater_proof::{Evidence, Height, LedgerId};
use tidewater_wire::stored;
use tokio::task::spawn_blocking;

use super::Error;

const VERSION: u16 = 1;
const EXTENSION: &str = "evidence";

pub(super) struct Folder(PathBuf);

impl Folder {
    pub fn open(path: &Path) -> Result<Self, Error> {
        fs::create_dir_all(path).map_err(Error::file(path))?;
        Ok(Self(path.into()))
    }

    /// A damaged piece is passed over: the ledgers have it, or the watch finds it again.
    pub fn evidence(&self) -> Result<Vec<Evidence>, Error> {
        let mut pieces = Vec::new();
        for entry in fs::read_dir(&self.0).map_err(Error::file(&self.0))? {
            let path = entry.map_err(Error::file(&self.0))?.path();
            if path.extension().is_some_and(|extension| extension == EXTENSION) {
                pieces
                    .extend(stored::read::<Evidence>(&path, VERSION).map_err(Error::file(&path))?);
            }
        }
        Ok(pieces)
    }

    pub async fn keep(&self, evidence: &Evidence) -> Result<(), Error> {
        let (folder, path, bytes) =
            (self.0.clone(), self.path_of(evidence), stored::encode(VERSION, evidence));
        self.write(move || {
            let draft = path.with_extension("draft");
            let mut file = File::create(&draft)?;
            file.write_all(&bytes)?;
            file.sync_all()?;
            fs::rename(draft, path)?;
            File::open(folder)?.sync_all()
        })
        .await
    }

    pub fn reviewed(&self, ledger: LedgerId) -> Result<Height, Error> {
        let path = self.0.join(format!("reviewed-{ledger}"));
        Ok(stored::read(&path, VERSION).map_err(Error::file(&path))?.unwrap_or_default())
    }

    pub async fn set_reviewed(&self, ledger: LedgerId, height: Height) -> Result<(), Error> {
        let path = self.0.join(format!("reviewed-{ledger}"));
        self.write(move || {
            let draft = path.with_extension("draft");
            fs::write(&draft, stored::encode(VERSION, &height))?;
            fs::rename(draft, path)
        })
        .await
    }

    fn path_of(&self, evidence: &Evidence) -> PathBuf {
        self.0.join(format!("{}.{EXTENSION}", evidence.id()))
    }

    async fn write(
        &self,
        work: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) -> Result<(), Error> {
        spawn_blocking(work).await.map_err(|_| Error::Ended)?.map_err(Error::file(&self.0))
    }
}

#[cfg(test)]
mod tests {
    use tidewater_proof::{Chain, testing::Testnet};

    use super::*;

    #[tokio::test]
    async fn evidence_and_the_place_reviewed_survive_a_restart() {
        let (net, dir) = (Testnet::new(4, 2), tempfile::tempdir().unwrap());
        let [a, b] = [b"a", b"b"].map(|body| {
            let mut source = net.source(LedgerId(0));
            source.send(LedgerId(1), body);
            let checkpoint = source.cut().checkpoint();
            source.certify(&checkpoint)
        });
        let (evidence, _) = Evidence::find(&net.genesis, a, b, &Chain::EMPTY, &[]).unwrap();
        let folder = Folder::open(dir.path()).unwrap();
        folder.keep(&evidence).await.unwrap();
        folder.set_reviewed(LedgerId(1), Height(70)).await.unwrap();
        fs::write(dir.path().join("torn.evidence"), b"torn").unwrap();

        let folder = Folder::open(dir.path()).unwrap();
        assert_eq!(folder.evidence().unwrap(), [evidence]);
        assert_eq!([0, 1].map(|ledger| folder.reviewed(LedgerId(ledger)).unwrap().0), [0, 70]);
    }
}
