//! The files of EVM ledgers, and the anvil chains that a host runs itself.
//!
//! Like a database, a chain is created only while its first-start marker exists. It is built under
//! another name, and renamed once its contracts are deployed and it is saved.

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use tidewater_evm::{AccountKey, Address, Anvil, ChainFile, DeployOptions, Node};
use tidewater_net::{Network, NodeName};
use tidewater_protocol::LedgerId;

use crate::error::{At, Error, Result};
use crate::files;
use crate::host::Host;
use crate::layout::{HOSTS_FOLDER, account_file, courier_file};
use crate::network_dir::NetworkDir;

/// How often a new chain is asked whether it has started, and how long apart.
const START_ATTEMPTS: u32 = 1200;
const START_INTERVAL: Duration = Duration::from_millis(50);
/// How long the replacement of a local chain's sealers is pending.
const SEALER_DELAY_S: u64 = 60;

impl NetworkDir {
    /// The paths of this directory's chain files of `ledger`: its own, and then its hosts'.
    pub fn chain_files(&self, ledger: LedgerId) -> Vec<PathBuf> {
        let paths = self.own_and_hosts_folders().map(|folder| ChainFile::path(&folder, ledger));
        paths.filter(|path| path.exists()).collect()
    }

    /// Reads the first of those.
    pub fn chain_file(&self, ledger: LedgerId) -> Result<ChainFile> {
        let Some(path) = self.chain_files(ledger).into_iter().next() else {
            return Err(Error::Invalid(format!(
                "{} is missing, which says where the ledger's chain is: ask its operator for it",
                ChainFile::path(self.folder(), ledger).display()
            )));
        };
        Ok(ChainFile::load(&path)?)
    }

    /// The key of a sealer's account, or of a local chain's owner, if this directory has it.
    pub fn account_key(&self, name: NodeName) -> Result<Option<AccountKey>> {
        let mut paths = self.own_and_hosts_folders().map(|folder| folder.join(account_file(name)));
        Ok(paths.find(|path| path.exists()).map(|path| AccountKey::read(&path)).transpose()?)
    }

    /// The addresses of an EVM ledger's genesis accounts, by number.
    pub fn genesis_accounts(&self, ledger: LedgerId) -> Result<Vec<Address>> {
        Ok(tidewater_evm::genesis_accounts(self.network(), &self.network_path(), ledger)?)
    }

    fn own_and_hosts_folders(&self) -> impl Iterator<Item = PathBuf> {
        let hosts = fs::read_dir(self.folder().join(HOSTS_FOLDER)).into_iter().flatten().flatten();
        [self.folder().to_owned()].into_iter().chain(hosts.map(|it| it.path()))
    }
}

impl Host {
    /// The ledgers whose chains run on this host.
    pub fn chains(&self) -> Vec<LedgerId> {
        let ledger = |name| if let NodeName::Chain(id) = name { Some(id) } else { None };
        self.nodes().into_iter().filter_map(ledger).collect()
    }

    /// Creates the keys of a sealer's two accounts, unless they exist.
    pub fn create_account_keys(&self, sealer: NodeName) -> Result<()> {
        for file in [account_file(sealer), courier_file(sealer)] {
            AccountKey::read_or_create(&self.folder().join(file))?;
        }
        Ok(())
    }

    /// Creates the chains that have never run, in parallel. Fails if anvil is not installed, or if a
    /// chain that has run was not saved.
    pub fn create_chains(&self, network: &Network) -> Result<()> {
        std::thread::scope(|scope| {
            let spawn = |ledger| scope.spawn(move || self.prepare_chain(network, ledger));
            let threads = Vec::from_iter(self.chains().into_iter().map(spawn));
            threads.into_iter().try_for_each(|it| it.join().expect("the thread does not panic"))
        })
    }

    fn prepare_chain(&self, network: &Network, ledger: LedgerId) -> Result<()> {
        let name = NodeName::Chain(ledger);
        let (data, marker) = (self.data(name), self.first_start_marker(name));
        if files::is_absent(&data) && !files::is_absent(&marker) {
            let missing = || Error::Invalid(format!("{name} has no `listen`"));
            let (address, sealers) =
                (self.listen(name).ok_or_else(missing)?, network.replicas(ledger));
            self.create_chain(network, ledger, sealers.len() as u16, address)?;
        }
        Anvil::find()?;
        Anvil::check_saved(&data)?;
        files::remove(&marker)
    }

    /// Builds a new chain with the contracts of `ledger`, and moves it into place.
    pub(crate) fn create_chain(
        &self,
        network: &Network,
        ledger: LedgerId,
        sealers: u16,
        address: SocketAddr,
    ) -> Result<()> {
        let name = NodeName::Chain(ledger);
        let (anvil, data) = (Anvil::find()?, self.data(name));
        let draft = data.with_extension("unfinished");
        if !files::is_absent(&draft) {
            fs::remove_dir_all(&draft).at(&draft)?;
        }
        files::folder(&draft)?;
        let key = |name| AccountKey::read_or_create(&self.folder().join(account_file(name)));
        let sealers =
            (0..sealers).map(|index| Ok(key(NodeName::Replica(ledger, index))?.address()));
        let owner = key(name)?;
        let options = DeployOptions {
            owner: owner.address(),
            sealers: sealers.collect::<Result<_>>()?,
            sealer_delay_s: SEALER_DELAY_S,
            tokens: Default::default(),
            holders: tidewater_evm::genesis_accounts(network, &self.network_path(), ledger)?,
        };
        let mut file = Anvil::chain_file(ledger, address);
        let deploy = async {
            let (node, mut attempts) = (Node::new(file.clone())?, 0..START_ATTEMPTS);
            while node.check_chain().await.is_err() && attempts.next().is_some() {
                tokio::time::sleep(START_INTERVAL).await;
            }
            tidewater_evm::deploy(&node, owner, network, ledger, &options).await
        };
        let contracts = self.with_process(name, &anvil.create(ledger, address, &draft), deploy)?;
        file.contracts = Some(contracts);
        Anvil::check_saved(&draft)?;
        file.save(&ChainFile::path(self.folder(), ledger))?;
        files::rename_folder(&draft, &data)
    }
}
