//! The folder through which an operator hands an approved proposal to its own validator.
//!
//! It lies beside the vote key, so only those who can read that key can write to it, and no caller
//! on the network can delay it. A proposal stays there until the validator has stored it.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use tidewater_protocol::{ApprovedProposal, Decode, Digest, Encode, NetworkId};

use tidewater_aggregator::rotation_file;

const EXTENSION: &str = "proposal";

/// The folder `KEY.proposals`, with one file for each proposal.
#[derive(Clone, Debug)]
pub struct ProposalInbox {
    folder: PathBuf,
    network: NetworkId,
}

impl ProposalInbox {
    /// The inbox of the validator with this vote key.
    pub fn beside(vote_key: &Path, network: NetworkId) -> Self {
        Self { folder: vote_key.with_added_extension("proposals"), network }
    }

    /// The inbox's folder, which the validator creates when it first starts.
    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// Leaves `approved` for the validator, which need not be running.
    pub fn put(&self, approved: &ApprovedProposal) -> io::Result<()> {
        let bytes = approved.to_bytes();
        let name = format!("{:.16}.{EXTENSION}", Digest::of(&bytes));
        rotation_file::write(&self.folder.join(name), self.network, &bytes)
    }

    /// Each waiting file, with the proposal that it holds or the reason why it cannot be read.
    pub(crate) fn list(&self) -> io::Result<Vec<(PathBuf, io::Result<ApprovedProposal>)>> {
        if !self.folder.is_dir() {
            tidewater_net::durable_file::create_folder(&self.folder)?;
        }
        let mut paths = Vec::new();
        for entry in fs::read_dir(&self.folder)? {
            paths.extend(
                Some(entry?.path()).filter(|it| it.extension() == Some(EXTENSION.as_ref())),
            );
        }
        let read = |path: &Path| {
            let bytes = rotation_file::read(path, self.network)?.ok_or(io::ErrorKind::NotFound)?;
            ApprovedProposal::from_bytes(bytes).map_err(io::Error::other)
        };
        Ok(paths.into_iter().map(|path| (path.clone(), read(&path))).collect())
    }
}
