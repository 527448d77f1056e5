//! The names of the files and directories in a network's directory and in a host's.

use std::path::{Path, PathBuf};

use tidewater_net::NodeName;
use tidewater_protocol::LedgerId;

pub const NETWORK_FILE: &str = "network.toml";
pub const FAUCET_FOLDER: &str = "faucet";
pub const CLIENT_KEY: &str = "client.key";
pub const HOSTS_FOLDER: &str = "hosts";
/// The file that holds a host's name, so that its directory can be copied anywhere.
pub const HOST_NAME_FILE: &str = "host";

pub fn governor_key(dir: &Path, ledger: LedgerId, index: u16) -> PathBuf {
    dir.join(FAUCET_FOLDER).join(format!("governor-{}-{index}.key", ledger.0))
}

/// The subcommand that runs a node. For a node that may be an agent, see [`Host::role`](crate::Host::role).
pub fn role(name: NodeName) -> &'static str {
    match name {
        NodeName::Replica(..) => "replica",
        NodeName::Validator(_) => "validator",
        NodeName::Relayer(_) => "relayer",
        NodeName::Database(_) => "database",
        NodeName::Chain(_) => "chain",
        NodeName::Archive(_) => "archive",
    }
}

/// A node's name as it appears in file names, like `ledger-2-1`.
pub fn file_stem(name: NodeName) -> String {
    name.to_string().replace('/', "-")
}

pub fn data_folder(name: NodeName) -> String {
    format!("data/{}", file_stem(name))
}

pub fn timings_file(name: NodeName) -> String {
    format!("logs/{}.timings", file_stem(name))
}

/// The path of a node's identity key, relative to its host's directory.
pub fn identity_file(name: NodeName) -> String {
    format!("keys/{}.identity.key", file_stem(name))
}

/// The path of the file with the URL of an agent's database, relative to its host's directory.
pub fn url_file(ledger: LedgerId) -> String {
    format!("keys/{}.url", file_stem(NodeName::Replica(ledger, 0)))
}

/// The path of the key of a sealer's account, or of a local chain's owner, relative to its host's directory.
pub fn account_file(name: NodeName) -> String {
    format!("keys/{}.account.key", file_stem(name))
}

/// The path of the key of the account from which a sealer's courier delivers.
pub fn courier_file(name: NodeName) -> String {
    format!("keys/{}.courier.key", file_stem(name))
}

/// The path of a validator's vote key, relative to its host's directory.
pub fn vote_file(name: NodeName) -> String {
    format!("keys/{}.vote.key", file_stem(name))
}
