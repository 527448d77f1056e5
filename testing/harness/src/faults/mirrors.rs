//! Gives a reference ledger's only replica a mirror, as `docs/operating/backups.md` says.

use std::{fs, path::PathBuf};

use anyhow::Result;
use tidewater_deploy::{Host, Kind};
use tidewater_net::NodeName;

/// The folder of the mirror that the bench gives a replica.
pub fn mirror_folder(host: &Host, name: NodeName) -> PathBuf {
    host.data(name).with_extension("mirror")
}

/// Gives a mirror to each of the host's reference replicas whose topology has named none.
pub fn add_mirrors(host: &Host) -> Result<()> {
    let is_reference =
        |&name: &_| matches!(name, NodeName::Replica(..)) && host.kind(name) == Kind::Reference;
    for name in host.nodes().into_iter().filter(is_reference) {
        let mut config: toml::Table = fs::read_to_string(host.config(name))?.parse()?;
        if !config.contains_key("mirror") {
            let folder = mirror_folder(host, name);
            fs::create_dir_all(&folder)?;
            config.insert("mirror".into(), toml::Value::try_from(folder)?);
            config.remove("single_copy");
            fs::write(host.config(name), config.to_string())?;
        }
    }
    Ok(())
}
