//! The audit's files: each silent source's unchecked certificates, and the block from which a restarted
//! node finds all the others again. Every call may block.

use std::io;
use std::path::{Path, PathBuf};

use tidewater_net::{checksummed_file, durable_file};
use tidewater_protocol::{Certificate, Decode, Encode, Height, LedgerId};

const VERSION: u16 = 1;
const FIRST_BLOCK: &str = "first-block";

pub struct Folder(pub PathBuf);

impl Folder {
    pub fn first_block(&self) -> Option<Height> {
        read(&self.0.join(FIRST_BLOCK))
    }

    pub fn save_first_block(&self, height: Height) -> io::Result<()> {
        self.write(&self.0.join(FIRST_BLOCK), &height)
    }

    pub fn certificates(&self, source: LedgerId) -> Vec<Certificate> {
        read(&self.file_of(source)).unwrap_or_default()
    }

    pub fn save_certificates(&self, source: LedgerId, all: Vec<&Certificate>) -> io::Result<()> {
        match all.is_empty() {
            true => durable_file::erase(&self.file_of(source)),
            false => self.write(&self.file_of(source), &all),
        }
    }

    fn file_of(&self, source: LedgerId) -> PathBuf {
        self.0.join(format!("source-{source}"))
    }

    fn write(&self, file: &Path, value: &impl Encode) -> io::Result<()> {
        durable_file::create_folder(&self.0)?;
        durable_file::create(file, &checksummed_file::encode(VERSION, value))
    }
}

fn read<T: Decode>(file: &Path) -> Option<T> {
    let read = checksummed_file::read(file, VERSION);
    read.inspect_err(|error| tracing::error!(%error, "cannot read {}", file.display())).ok()?
}
