//! What `tidewater upgrade` does about the reference ledgers that have one failure domain.

use std::collections::BTreeMap;

use anyhow::Result;
use tidewater_aggregator::stored_admission;
use tidewater_deploy::{Host, Kind, LOCAL, check_failure_domains};
use tidewater_ledger_node::Config;
use tidewater_net::{Network, NodeName};
use tidewater_protocol::LedgerId;

/// Says which ledgers the loss of `host` would leave with too few copies, and what to write.
pub fn check(host: &Host, network: &Network, ended: &[LedgerId]) -> Result<Vec<String>> {
    let mut ledgers = BTreeMap::<LedgerId, Vec<(NodeName, Config)>>::new();
    for (id, name) in
        replicas(host).filter(|(id, _)| !is_local_network(host) && !ended.contains(id))
    {
        let config = Config::load(&host.config(name))?;
        // The network file does not list a ledger that joined later, but its admission does.
        stored_admission(network, id, &config.admission_file());
        // Each machine of such a ledger has the others' configurations, without their keys.
        if config.key.exists() {
            ledgers.entry(id).or_default().push((name, config));
        }
    }
    let problem = |(id, mut own): (LedgerId, Vec<(NodeName, Config)>)| {
        // A candidate is in no register yet.
        let count = Some(network.latest().replica_contacts(id).len()).filter(|it| *it > 0)?;
        own.retain(|(_, it)| it.mirror.is_none());
        let error = check_failure_domains(count, own.iter().map(|_| "this host")).err()?;
        own.retain(|(_, it)| !it.single_copy);
        let files =
            Vec::from_iter(own.iter().map(|(it, _)| host.config(*it).display().to_string()));
        (!files.is_empty()).then(|| {
            format!(
                "ledger {id} has one failure domain: {error}. Add `mirror = \"FOLDER\"`, with an empty \
                 folder on another volume, as the first line of {}. To accept that this loss ends the \
                 ledger, write `single_copy = true` there instead, which the earlier release refuses",
                files.join(", ")
            )
        })
    };
    Ok(ledgers.into_iter().filter_map(problem).collect())
}

/// Declares each reference ledger of a network that `up` has made to be a single copy, as `up` does.
pub fn declare_local_network(host: &Host) -> Result<()> {
    let mut own = replicas(host).filter(|_| is_local_network(host));
    Ok(own.try_for_each(|(_, name)| host.declare_single_copy(name))?)
}

/// Whether `host` is the one machine of a network that `up` has made. A directory that has become a
/// host only for a joining ledger has that name too, but no validator.
pub fn is_local_network(host: &Host) -> bool {
    host.name().is_some_and(|it| it == LOCAL)
        && host.nodes().iter().any(|it| matches!(it, NodeName::Validator(_)))
}

fn replicas(host: &Host) -> impl Iterator<Item = (LedgerId, NodeName)> {
    host.nodes().into_iter().filter_map(|name| match name {
        NodeName::Replica(id, _) if host.kind(name) == Kind::Reference => Some((id, name)),
        _ => None,
    })
}
