//! Makes the network that a scenario asks for, with the settings that its governors would choose.

use std::{net::Ipv4Addr, path::Path, time::Duration};

use anyhow::{Context, Result, bail};
use futures::future::try_join_all;
use tidewater_connector::{SubmitResult, connect_all};
use tidewater_deploy::{Faucet, Kind, NetworkDir, Shape, Topology};
use tidewater_net::NodeName;
use tidewater_protocol::{Lane, LimitChange, LimitOrder, Share, SigningKey, Submission};
use tokio::time::{sleep, timeout};

use crate::load::GovernorSettings;
use crate::scenario::{Scenario, Size};

/// How often the governors' order is handed in, and for how long.
const ORDER_REPEAT: Duration = Duration::from_millis(100);
const ORDER_TIMEOUT: Duration = Duration::from_secs(60);

/// Creates the network on this machine.
pub(super) fn found(
    scenario: &Scenario,
    folder: &Path,
    auditor: &SigningKey,
    settings: &GovernorSettings,
) -> Result<NetworkDir> {
    let kinds = scenario.network.kinds.first(scenario.network.ledgers);
    let mut topology =
        Topology::local_with_kinds(shape(scenario), kinds, Ipv4Addr::LOCALHOST.into())?;
    topology.listed.push(auditor.verifying_key());
    configure(&mut topology, scenario, settings);
    Ok(tidewater_deploy::init(&topology, folder)?)
}

fn shape(scenario: &Scenario) -> Shape {
    let Size { ledgers, replicas, validators, relayers, .. } = scenario.network;
    let accounts = scenario.unrecorded_accounts().end * u64::from(ledgers);
    Shape { ledgers, replicas, validators, relayers, accounts }
}

/// The nodes with which the scenario's network begins.
pub(super) fn nodes(scenario: &Scenario) -> Vec<NodeName> {
    shape(scenario).nodes(scenario.network.kinds.first(scenario.network.ledgers))
}

/// Sets whatever the scenario decides in a topology of its shape.
pub(super) fn configure(
    topology: &mut Topology,
    scenario: &Scenario,
    &GovernorSettings { budget, lane_limit, .. }: &GovernorSettings,
) {
    topology.accounts = shape(scenario).accounts;
    for plan in topology.ledgers.values_mut().filter(|it| it.kind == Kind::Evm) {
        plan.accounts = Some(scenario.unrecorded_accounts().end);
    }
    // All of an asset must fit in one balance, with room for ledgers that join.
    let opening_balance = &mut topology.parameters.opening_balance;
    *opening_balance = (u64::MAX / 2 / topology.accounts).min(*opening_balance);
    topology.timings = true;
    topology.parameters.checkpoint_ms =
        scenario.checkpoint_ms.unwrap_or(topology.parameters.checkpoint_ms);
    topology.retention_s = Some(scenario.retention_s());
    topology.rules = scenario.rules.map_or(topology.rules, tidewater_protocol::Rules);
    topology.proof_retention_s = scenario.proof_retention_s;
    topology.keep_bytes = scenario.keep_bytes();
    topology.parameters.lane_limit = lane_limit;
    topology.parameters.limits.bytes_per_s = budget.bytes_per_s;
    topology.parameters.limits.fuel_per_s = budget.fuel_per_s;
}

/// Has each ledger's governors order `shares`, and waits until that is executed.
pub(super) async fn set_shares(dir: &NetworkDir, shares: &[Share]) -> Result<()> {
    if shares.is_empty() {
        return Ok(());
    }
    let (network, faucet) = (dir.network(), dir.faucet()?);
    let (_, destinations) = connect_all(network, dir.dialer(), rand::random());
    // An EVM ledger's senders have no shares.
    let has_shares = |id| network.ledger(id).is_some_and(|it| it.kind != Kind::Evm.registered());
    let orders = network.ledgers().zip(destinations).filter(|it| has_shares(it.0)).map(
        async |(ledger, destination)| {
            let lane = Lane { source: ledger, destination: ledger };
            let mut order =
                LimitOrder::new(lane, 0, LimitChange::SetShares { shares: shares.into() });
            for index in 0..Faucet::GOVERNORS {
                order.approve(network.id(), index, &faucet.governor(ledger, index));
            }
            loop {
                match destination.submit(Submission::LimitOrder(order.clone())).await {
                    SubmitResult::Redundant => return Ok(()),
                    SubmitResult::Invalid(why) | SubmitResult::Undecided(why) => {
                        bail!("ledger {ledger} refused the shares: {why}")
                    }
                    _ => sleep(ORDER_REPEAT).await,
                }
            }
        },
    );
    let executed = timeout(ORDER_TIMEOUT, try_join_all(orders)).await;
    executed.context("a ledger did not execute its governors' order")?.map(drop)
}
