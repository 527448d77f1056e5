//! Generates each node's TOML configuration. Its paths are relative, so that a host's directory can
//! be moved.

use tidewater_evm::ChainFile;
use tidewater_net::{NodeName, versioned_toml};
use tidewater_protocol::{Digest, LedgerId};

use crate::layout::{
    NETWORK_FILE, account_file, courier_file, data_folder, file_stem, identity_file, role,
    timings_file, url_file, vote_file,
};
use crate::topology::{LedgerPlan, Placement};

/// The line with which a ledger's owner accepts that it has one failure domain.
pub const SINGLE_COPY: &str = "single_copy = true";

/// The topology's settings that apply to every replica.
#[derive(Clone, Copy, Default)]
pub struct ReplicaSettings {
    /// How long replicas keep their history, if not for the default time.
    pub retention_s: Option<u64>,
    /// How much longer they keep the nodes for consistency proofs.
    pub proof_retention_s: Option<u64>,
    /// How many bytes of the newest history they keep in any case, if not their share of the disk.
    pub keep_bytes: Option<u64>,
    /// Whether they record when each block was final and stored.
    pub timings: bool,
    /// The digest of a successor's opening balances.
    pub opening: Option<Digest>,
}

pub fn text(name: NodeName, placement: &Placement, settings: ReplicaSettings) -> String {
    let mut lines = vec![
        format!("# {name}: tidewater {} --config {}.toml", role(name), file_stem(name)),
        format!("version = {}", versioned_toml::VERSION),
        quoted("network", &NETWORK_FILE),
        quoted("data", &data_folder(name)),
    ];
    match name {
        NodeName::Replica(ledger, _) => {
            lines.extend([
                format!("ledger = {}", ledger.0),
                quoted("key", &identity_file(name)),
                quoted("listen", &placement.listen),
            ]);
            lines.extend(settings.retention_s.map(|seconds| format!("retention_s = {seconds}")));
            lines.extend(settings.keep_bytes.map(|bytes| format!("keep_bytes = {bytes}")));
            lines.extend(settings.proof_retention_s.map(|it| format!("proof_retention_s = {it}")));
            lines.extend(settings.timings.then(|| quoted("timings", &timings_file(name))));
        }
        NodeName::Validator(_) => lines.extend([
            quoted("identity_key", &identity_file(name)),
            quoted("vote_key", &vote_file(name)),
            quoted("listen", &placement.listen),
        ]),
        NodeName::Relayer(_) => lines.push(quoted("identity_key", &identity_file(name))),
        NodeName::Archive(ledger) => lines.extend([
            format!("ledger = {}", ledger.0),
            quoted("key", &identity_file(name)),
            quoted("listen", &placement.listen),
        ]),
        NodeName::Chain(ledger) => {
            lines.extend([format!("ledger = {}", ledger.0), quoted("listen", &placement.listen)]);
            return lines.join("\n") + "\n";
        }
        NodeName::Database(_) => {
            lines.push(quoted("listen", &placement.listen));
            return lines.join("\n") + "\n";
        }
    }
    lines.push(quoted("metrics", &placement.metrics));
    lines.join("\n") + "\n"
}

/// The configuration of a reference ledger's replica.
pub fn replica_text(
    name: NodeName,
    plan: &LedgerPlan,
    placement: &Placement,
    settings: ReplicaSettings,
) -> String {
    let mirror = placement.mirror.as_ref().map(|folder| quoted("mirror", &folder.display()));
    let opening = settings.opening.map(|digest| quoted("opening", &digest));
    let lines =
        mirror.into_iter().chain(opening).chain(plan.single_copy.then(|| SINGLE_COPY.into()));
    lines.fold(text(name, placement, settings), |text, line| text + &line + "\n")
}

/// The configuration of a ledger's agent. It has no `data`, because an agent has no disk of its own.
pub fn agent_text(
    ledger: LedgerId,
    plan: &LedgerPlan,
    placement: &Placement,
    settings: ReplicaSettings,
) -> String {
    let name = NodeName::Replica(ledger, 0);
    let command = match plan.socket {
        Some(_) => "agent".into(),
        None => format!("postgres agent --url-file {}", url_file(ledger)),
    };
    let mut lines = vec![
        format!("# {name}: tidewater {command} --config {}.toml", file_stem(name)),
        format!("version = {}", versioned_toml::VERSION),
        quoted("network", &NETWORK_FILE),
        format!("ledger = {}", ledger.0),
        quoted("key", &identity_file(name)),
        quoted("listen", &placement.listen),
        quoted("metrics", &placement.metrics),
        quoted("last_signed", &format!("{}.last-signed", file_stem(name))),
    ];
    lines.extend(plan.socket.as_ref().map(|socket| quoted("connector", &socket.display())));
    // The servers that `up` runs have no standby.
    let is_own_server = plan.database.is_none() && plan.socket.is_none();
    lines.extend((plan.single_copy || is_own_server).then(|| SINGLE_COPY.into()));
    lines.extend(settings.retention_s.map(|seconds| format!("retention_s = {seconds}")));
    lines.extend(settings.keep_bytes.map(|bytes| format!("keep_bytes = {bytes}")));
    lines.extend(settings.timings.then(|| quoted("timings", &timings_file(name))));
    lines.join("\n") + "\n"
}

/// The configuration of one of an EVM ledger's sealers: a replica's, and its ways to the chain.
pub fn sealer_text(
    name: NodeName,
    ledger: LedgerId,
    placement: &Placement,
    settings: ReplicaSettings,
) -> String {
    let lines = [
        quoted("evm.chain", &ChainFile::path("".as_ref(), ledger).display()),
        quoted("evm.account_key", &account_file(name)),
        quoted("evm.courier_key", &courier_file(name)),
    ];
    text(name, placement, settings).replacen(role(name), "evm sealer", 1) + &lines.join("\n") + "\n"
}

fn quoted(key: &str, value: &dyn std::fmt::Display) -> String {
    format!("{key} = {}", toml::Value::from(value.to_string()))
}
