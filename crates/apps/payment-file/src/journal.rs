//! The journal of the transactions that have been signed for one account's files.
//!
//! A reference ledger has no idempotency keys, but it executes a transaction at most once. So an id
//! pays once under these rules:
//!
//! 1. An id is in at most one transaction that is not [void](Progress::Void).
//! 2. A transaction is on disk before it can be sent: [`Journal::add`] syncs before it returns.
//! 3. One process has the journal at a time, and reads all of it first.
//!
//! The journal is a folder of numbered pages. Each is written once, and begins with its digest.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tidewater_durable_file::{create_new_private, create_private_folder};
use tidewater_ledger_state::Transaction;
use tidewater_protocol::{Decode, Digest};

use crate::Outcome;

const VERSION: &str = "tidewater-file-journal/1";

/// What is known for good of a transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Progress {
    /// It may have taken effect, or still may.
    Open,
    /// A receipt has proved that it never takes effect, so its ids are free.
    Void,
    /// It took effect, and each of its payments has ended.
    Ended(Vec<Outcome>),
}

/// A signed transaction, with the id of each of its requests.
pub struct Attempt {
    /// The ids, in the order of the requests.
    pub ids: Vec<String>,
    /// The transaction.
    pub transaction: Transaction,
    /// What is known of it.
    pub progress: Progress,
}

impl Attempt {
    /// Whether it pays nothing, and only shows the ledger that this journal is the account's newest.
    pub fn is_claim(&self) -> bool {
        self.ids.is_empty()
    }
}

#[derive(Serialize, Deserialize)]
enum Entry {
    Signed { ids: Vec<String>, transaction: String },
    Closed { attempt: usize, progress: Progress },
}

/// An account's journal, which is locked until this is dropped.
pub struct Journal {
    folder: PathBuf,
    _lock: File,
    pages: usize,
    attempts: Vec<Attempt>,
    /// For each id that is in use, its attempt and its place there.
    places: HashMap<String, (usize, usize)>,
    unwritten: Vec<Entry>,
}

fn damage(cause: impl ToString) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, cause.to_string())
}

fn first_line(body: &str) -> String {
    format!("{VERSION} {}", Digest::of(body.as_bytes()))
}

impl Journal {
    /// Opens the journal in `folder`, which must exist. Fails with [`ErrorKind::WouldBlock`] while
    /// another process has it.
    pub fn open(folder: &Path) -> io::Result<Self> {
        let lock = File::open(folder)?;
        lock.try_lock()?;
        // An earlier process may have been killed between a page's rename and the folder's sync.
        create_private_folder(folder)?;
        let (attempts, places, unwritten) = Default::default();
        let mut journal =
            Self { folder: folder.into(), _lock: lock, pages: 0, attempts, places, unwritten };
        let names = fs::read_dir(folder)?.map(|it| Ok(it?.path()));
        let names = names.collect::<io::Result<Vec<_>>>()?;
        for _ in names.iter().filter(|it| it.extension().is_some_and(|it| it == "page")) {
            let page = journal.next_page();
            journal.read(&page).map_err(|cause| damage(format!("{}: {cause}", page.display())))?;
            journal.pages += 1;
        }
        Ok(journal)
    }

    /// Every transaction that was ever signed, oldest first.
    pub fn attempts(&self) -> &[Attempt] {
        &self.attempts
    }

    /// The attempt that uses an id, and the id's place in it.
    pub fn find(&self, id: &str) -> Option<(usize, usize)> {
        self.places.get(id).copied()
    }

    /// Adds transactions with their ids, and syncs. Fails if an id is in use. After any error, nothing
    /// more may be sent.
    pub fn add(&mut self, signed: Vec<(Vec<String>, Transaction)>) -> io::Result<()> {
        for (ids, transaction) in signed {
            self.note(Entry::Signed { ids, transaction: hex::encode(transaction.bytes()) })?;
        }
        self.sync()
    }

    /// Notes how an open attempt has ended. If a crash loses that, the ledger is asked again.
    pub fn close(&mut self, attempt: usize, progress: Progress) -> io::Result<()> {
        self.note(Entry::Closed { attempt, progress })
    }

    /// Writes all that has been noted as a new page.
    pub fn sync(&mut self) -> io::Result<()> {
        if !self.unwritten.is_empty() {
            let body = serde_json::to_string(&self.unwritten)?;
            let page = format!("{}\n{body}", first_line(&body));
            create_new_private(&self.next_page(), page.as_bytes())?;
            self.unwritten.clear();
            self.pages += 1;
        }
        Ok(())
    }

    fn next_page(&self) -> PathBuf {
        self.folder.join(format!("{:08}.page", self.pages))
    }

    fn read(&mut self, page: &Path) -> io::Result<()> {
        let text = fs::read_to_string(page)?;
        let (first, body) = text.split_once('\n').unwrap_or_default();
        if first != first_line(body) {
            return Err(damage("it is damaged, or of another version"));
        }
        serde_json::from_str::<Vec<Entry>>(body)?.iter().try_for_each(|it| self.apply(it))
    }

    fn note(&mut self, entry: Entry) -> io::Result<()> {
        self.apply(&entry)?;
        self.unwritten.push(entry);
        Ok(())
    }

    fn apply(&mut self, entry: &Entry) -> io::Result<()> {
        match entry {
            Entry::Signed { ids, transaction } => {
                let bytes = hex::decode(transaction).map_err(damage)?;
                let transaction = Transaction::from_bytes(bytes.into()).map_err(damage)?;
                if ids.len() != transaction.requests().len() {
                    return Err(damage("a transaction lacks an id for each request"));
                }
                for (place, id) in ids.iter().enumerate() {
                    // Rule 1.
                    if self.places.insert(id.clone(), (self.attempts.len(), place)).is_some() {
                        return Err(damage(format!("the id {id:?} is in two transactions")));
                    }
                }
                self.attempts.push(Attempt {
                    ids: ids.clone(),
                    transaction,
                    progress: Progress::Open,
                });
            }
            Entry::Closed { attempt, progress } => {
                let open =
                    self.attempts.get_mut(*attempt).filter(|it| it.progress == Progress::Open);
                let open = open.ok_or_else(|| damage("a transaction has ended twice"))?;
                if *progress == Progress::Void {
                    open.ids.iter().for_each(|id| _ = self.places.remove(id));
                }
                open.progress = progress.clone();
            }
        }
        Ok(())
    }
}
