//! The journals of an agent and its standby, and the operator's word where they cannot vouch for a store.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidewater_connector::api::socket;
use tidewater_connector::pb::{BlockRequest, history_client::HistoryClient};
use tidewater_deploy::{Shape, Topology};
use tidewater_host::Event;
use tidewater_net::NodeName;
use tidewater_protocol::{Decode, Encode, Height, LedgerId, SignedHeader};

use crate::crashes::{await_progress, under_load};
use crate::driver::eventually;
use crate::memory_connector::MemoryConnector;
use crate::memory_connector::Stage::Delivered;
use crate::network::{BINARY, Network, agent, transfer};
use crate::replay::{command, health, replay, restore, start};

const STANDBY: NodeName = NodeName::Replica(LedgerId(0), 1);

fn file(network: &Network, name: &str) -> PathBuf {
    network.workspace.host().folder().join(name)
}

/// Starts a standby with its own files, and waits until its journal has the store's present step.
fn start_standby(network: &Network) {
    let host = network.workspace.host();
    // Another topology reserves a free port.
    let shape = Shape { ledgers: 2, replicas: 1, validators: 4, relayers: 1, accounts: 2 };
    let metrics = Topology::local(shape, [127, 0, 0, 1].into()).unwrap().nodes()[&agent(0)].metrics;
    std::fs::copy(host.config(agent(0)), host.config(STANDBY)).unwrap();
    network.configure(&host.config(STANDBY), "metrics", metrics.to_string());
    network.configure(&host.config(STANDBY), "last_signed", "standby.last-signed");
    network.supervisor.start(STANDBY, host.launch(STANDBY, Path::new(BINARY))).unwrap();
    await_standby(network);
}

fn await_standby(network: &Network) {
    let config = network.workspace.host().config(STANDBY);
    let (line, step) =
        (format!("agent journal --config {}", config.display()), network.store(0).last.step);
    eventually(|| network.workspace.attempt(&line).1["newest_step"].as_u64() >= Some(step));
}

#[test]
fn a_standbys_journal_fills_the_gap_in_that_of_an_agent_which_was_away() {
    let network = start();
    let backup = network.store(0).clone();
    start_standby(&network);
    under_load(&network, || {
        network.supervisor.kill(agent(0));
        // The store deletes the steps from before its last two snapshots.
        let away_from = network.store(0).last.step;
        while network.store(0).records.keys().next().unwrap().1 <= away_from + 2 {
            await_progress(&network);
        }
        network.start_node(agent(0));
        eventually(|| network.metric(0, "agent_journal_gaps") == Some(1.0));
        network.supervisor.kill(STANDBY);
        eventually(|| network.metric(0, "agent_active") == Some(1.0));
        await_progress(&network);
    });
    eventually(|| health(&network).contains("has a gap"));
    let twin = restore(&network, backup);
    let error = replay(&network, "").unwrap_err();
    assert!(error.contains("no journal has an intact copy of steps"), "{error}");
    let other = file(&network, "standby.last-signed.journal");
    replay(&network, &format!("--journal {}", other.display())).unwrap();
    assert!(network.store(0).sends == twin.sends && network.store(0).balances == twin.balances);

    network.start_node(agent(0));
    assert_eq!(network.outcome(1, transfer(0, 1)), Delivered);
    let step = network.store(0).last.step;
    network.workspace.run(&command(
        &network,
        "journal",
        &format!("--prune-to-backup {}", step - 1),
    ));
    eventually(|| network.metric(0, "agent_journal_gaps") == Some(0.0));
    network.audit();
}

#[test]
fn a_standby_asks_for_the_word_if_its_store_has_restarted() {
    let network = start();
    start_standby(&network);
    network.supervisor.pause(STANDBY);
    eventually(|| network.supervisor.is_paused(STANDBY));
    network.supervisor.kill(agent(0));
    *network.connectors[0].run.lock().unwrap() = "second".into();
    let step = network.store(0).last.step;
    network.supervisor.resume(STANDBY);
    eventually(|| network.log(STANDBY).contains("and the store has restarted"));
    assert!(network.store(0).last.step <= step + 1);
    std::fs::write(file(&network, "standby.last-signed.store-is-current"), "").unwrap();
    assert_eq!(network.outcome(0, transfer(1, 1)), Delivered);
}

#[test]
fn a_standby_whose_connection_leads_to_an_old_store_says_that_it_cannot_fill_its_journal() {
    let network = start();
    let old = Arc::<MemoryConnector>::default();
    *old.store() = network.store(0).clone();
    start_standby(&network);
    network.supervisor.kill(STANDBY);
    let (host, path) = (network.workspace.host(), file(&network, "old.sock"));
    network.configure(&host.config(STANDBY), "connector", "old.sock");
    network.runtime.spawn(async move { socket::serve(old, &path).await.unwrap() });
    network.supervisor.start(STANDBY, host.launch(STANDBY, Path::new(BINARY))).unwrap();
    eventually(|| network.log(STANDBY).contains("is missing, though its step was signed"));
}

#[test]
fn a_journal_that_is_lost_needs_the_word_which_the_next_checkpoint_records() {
    let network = start();
    network.supervisor.kill(agent(0));
    std::fs::remove_dir_all(file(&network, "ledger-0-0.last-signed.journal")).unwrap();
    network.start_node(agent(0));
    eventually(|| health(&network).contains("is ahead of the journal"));
    let step = network.store(0).last.step;
    std::fs::write(file(&network, "ledger-0-0.last-signed.store-is-current"), "").unwrap();
    assert_eq!(network.outcome(0, transfer(1, 1)), Delivered);

    let request =
        BlockRequest { from_height: step + 1, with_deliveries: false, or_lane_from: None };
    let block =
        network.runtime.block_on(HistoryClient::new(network.channel(0, None)).block(request));
    let block = block.unwrap().into_inner();
    let header = SignedHeader::from_bytes(block.finality).unwrap().header;
    assert!(header.height.0 == step + 1 && header.is_checkpoint);
    let vouched = Event::<u8>::Vouched { after: Height(step) };
    assert!(block.events.iter().any(|it| it.ends_with(&vouched.to_bytes())));
}

#[test]
fn no_word_and_no_setting_overrides_a_later_step_of_the_journal() {
    let network = start();
    let validators = [0, 1, 2, 3].map(|it| format!("validator/{it}").parse().unwrap());
    validators.into_iter().for_each(|it| network.supervisor.kill(it));
    let step = network.store(0).last.step;
    eventually(|| network.store(0).last.step > step + 1);
    let backup = network.store(0).clone();
    eventually(|| network.store(0).last.step > backup.last.step + 1);
    let step = backup.last.step;
    restore(&network, backup);
    std::fs::remove_file(file(&network, "ledger-0-0.last-signed")).unwrap();
    std::fs::write(file(&network, "ledger-0-0.last-signed.store-is-current"), "").unwrap();
    network.configure(&network.workspace.host().config(agent(0)), "skip_validator_checks", true);
    validators.into_iter().chain([agent(0)]).for_each(|it| network.start_node(it));
    eventually(|| network.condition(0).is_some_and(|it| it.unproven && !it.word_is_barred));
    eventually(|| network.log(agent(0)).contains("refuses to sign"));
    assert_eq!(network.store(0).last.step, step);
    replay(&network, "").unwrap();
    assert_eq!(network.outcome(1, transfer(0, 1)), Delivered);
    network.audit();
}
