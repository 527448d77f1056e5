//! Errors in creating or starting a network. Each message says what to do about it.

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use tidewater_net::keyfile::KeyError;
use tidewater_net::{NetworkError, NodeName};

/// This crate's result type.
pub type Result<T> = std::result::Result<T, Error>;

/// Why a network could not be created, opened or started.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum Error {
    #[error("{}: {cause}", path.display())]
    File { path: PathBuf, cause: Box<dyn std::error::Error + Send + Sync> },

    #[error("{0}")]
    Invalid(String),

    #[error(transparent)]
    Network(#[from] NetworkError),

    #[error(transparent)]
    Key(#[from] KeyError),

    #[error(transparent)]
    Postgres(#[from] tidewater_postgres::Error),

    #[error(transparent)]
    Evm(#[from] tidewater_evm::Error),

    #[error("there is no network in {}: start one with `tidewater up`, or name its directory with --dir", .0.display())]
    NoNetwork(PathBuf),

    #[error("{} holds a network already: choose another directory, or remove this one if its keys and data may be lost", .0.display())]
    AlreadyExists(PathBuf),

    #[error("{} holds no directory for the host `{name}`: copy hosts/{name} there from where `tidewater init` ran", folder.display())]
    NoHost { folder: PathBuf, name: String },

    #[error(
        "the data of {name} is missing: mount or restore {}. A new database would lack the ledger's \
         accounts and payments. If this one has never run, create the empty file {} and remove {}",
        data.display(), marker.display(), url_file.display()
    )]
    NoDatabase { name: NodeName, data: PathBuf, url_file: PathBuf, marker: PathBuf },

    #[error(
        "an earlier release made {0}. Nothing was changed, so that release still runs on it. To \
         upgrade, follow \"Upgrading\" in the changelog, which leads to `tidewater upgrade`"
    )]
    NotUpgraded(NodeName),

    #[error("{} is one host's directory, or has other hosts, so it is no local network and nothing was erased: choose another --dir", .0.display())]
    NotLocal(PathBuf),

    #[error("the network in {} is running already: stop it first, or give this one another --dir", .0.display())]
    Running(PathBuf),

    #[error("{name} cannot listen on {address}: {cause}. Stop what holds the port, or change the address in {}", config.display())]
    Port { name: NodeName, address: SocketAddr, config: PathBuf, cause: io::Error },

    #[error("cannot listen on {address}: {cause}. Choose an address of this machine")]
    Address { address: SocketAddr, cause: io::Error },

    #[error("there are not {needed} free ports: stop another network, or make this one smaller")]
    NoPorts { needed: usize },

    #[error("{0} was never started")]
    NeverStarted(NodeName),
}

/// Adds a file's path to an error.
pub trait At<T> {
    fn at(self, path: impl AsRef<Path>) -> Result<T>;
}

impl<T, E: std::error::Error + Send + Sync + 'static> At<T> for std::result::Result<T, E> {
    fn at(self, path: impl AsRef<Path>) -> Result<T> {
        self.map_err(|cause| Error::File { path: path.as_ref().to_owned(), cause: cause.into() })
    }
}
