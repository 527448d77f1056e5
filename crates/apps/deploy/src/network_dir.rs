//! A network's directory, as [`init`](crate::init()) creates it.
//!
//! ```text
//! network.toml  accounts-0.keys ..    public
//! faucet/    the seed of the genesis accounts, and the governors' keys
//! hosts/NAME/    one for each machine
//! ```
//! Only `network.toml` is required, so a host's or a user's directory is a `NetworkDir` too.

use std::path::{Path, PathBuf};

use tidewater_connector::AddressBook;
use tidewater_net::{Dialer, Network, keyfile};

use crate::error::{At, Error, Result};
use crate::faucet::Faucet;
use crate::files::is_absent;
use crate::host::Host;
use crate::layout::{CLIENT_KEY, FAUCET_FOLDER, HOST_NAME_FILE, HOSTS_FOLDER, NETWORK_FILE};
use crate::topology::LOCAL;

/// A directory that holds a network file.
#[derive(Clone)]
pub struct NetworkDir {
    folder: PathBuf,
    network: Network,
    dialer: Dialer,
}

impl NetworkDir {
    /// Whether `folder` holds a complete network.
    pub fn exists(folder: &Path) -> bool {
        !is_absent(&folder.join(NETWORK_FILE))
    }

    /// Reads and validates the network file in `folder`.
    pub fn open(folder: impl AsRef<Path>) -> Result<Self> {
        Self::open_for(folder.as_ref(), None)
    }

    /// Like [`open`](Self::open). If `folder` has no key to call with, the one in the file `caller`
    /// is used.
    pub fn open_for(folder: &Path, caller: Option<&Path>) -> Result<Self> {
        if !Self::exists(folder) {
            return Err(Error::NoNetwork(folder.into()));
        }
        let network = Network::load(folder.join(NETWORK_FILE))?;
        let key = match folder.join(CLIENT_KEY) {
            own if !is_absent(&own) => Some(keyfile::read_signing_key(&own)?),
            _ => match Faucet::open(&folder.join(FAUCET_FOLDER)) {
                Ok(faucet) => Some(faucet.client()),
                Err(_) => caller.map(keyfile::read_signing_key).transpose()?,
            },
        };
        let dialer = key.as_ref().map(Dialer::new).unwrap_or_default().with_addresses_of(&network);
        let folder = std::path::absolute(folder).at(folder)?;
        let file = folder.join(format!("network-{:.16}.addresses", network.id()));
        let dialer = AddressBook::of_client(&network, dialer, file).dialer();
        Ok(Self { folder, network, dialer })
    }

    /// A dialer that authenticates with the directory's `client.key`, or else with the faucet's
    /// client key. With neither, it has the [caller's](Self::open_for) key, if any. It follows the
    /// nodes that move.
    pub fn dialer(&self) -> &Dialer {
        &self.dialer
    }

    /// The directory's path.
    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// The contents of the network file.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// This directory with the ledgers and assets that this process has learned of since.
    pub fn latest(&self) -> Self {
        Self { network: self.network.latest(), ..self.clone() }
    }

    /// The path of the network file.
    pub fn network_path(&self) -> PathBuf {
        self.folder.join(NETWORK_FILE)
    }

    /// Opens the faucet, which holds the keys of the genesis accounts.
    pub fn faucet(&self) -> Result<Faucet> {
        Faucet::open(&self.folder.join(FAUCET_FOLDER))
    }

    /// The directory of the host `name`: the one under `hosts`, or this directory if it is a copy
    /// of that one.
    pub fn host(&self, name: &str) -> Result<Host> {
        [self.folder.join(HOSTS_FOLDER).join(name), self.folder.clone()]
            .into_iter()
            .map(Host::at)
            .find(|host| host.name().is_some_and(|it| it == name))
            .ok_or_else(|| Error::NoHost { folder: self.folder.clone(), name: name.into() })
    }

    /// This directory as a host, if it is a host's directory. Otherwise, the local network's host.
    pub fn own_host(&self) -> Result<Host> {
        let is_host = !is_absent(&self.folder.join(HOST_NAME_FILE));
        if is_host { Ok(Host::at(self.folder.clone())) } else { self.local() }
    }

    /// Like [`Self::own_host`], but a directory with only a network file first becomes a host named
    /// `local`.
    pub fn own_host_or_new(&self) -> Result<Host> {
        if [HOST_NAME_FILE, HOSTS_FOLDER].iter().all(|name| is_absent(&self.folder.join(name))) {
            crate::files::write(&self.folder.join(HOST_NAME_FILE), LOCAL)?;
        }
        self.own_host()
    }

    /// The single host of a local network.
    pub fn local(&self) -> Result<Host> {
        self.host(LOCAL)
    }
}
