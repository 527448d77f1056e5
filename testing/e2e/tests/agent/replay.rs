//! The owner brings an old copy of the store forward from the agent's journal.

use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use rustix::process::Signal;
use serde_json::Value;
use tidewater_connector::api::Outgoing;

use crate::crashes::{await_progress, under_load};
use crate::driver::{eventually, signal};
use crate::memory_connector::Stage::{Delivered, Waiting};
use crate::memory_connector::Store;
use crate::network::{Network, agent, notice, transfer};
use crate::restore::await_refusal;

/// Two ledgers, of which the first can replay.
pub fn start() -> Network {
    let network =
        Network::start(2, |topology| topology.parameters.checkpoint_ms = 3.try_into().unwrap());
    *network.connectors[0].run.lock().unwrap() = "first".into();
    assert_eq!(network.outcome(0, transfer(1, 1)), Delivered);
    network
}

/// A subcommand of `tidewater agent` for ledger 0.
pub fn command(network: &Network, subcommand: &str, flags: &str) -> String {
    let config = network.workspace.host().config(agent(0));
    format!("agent {subcommand} --config {} {flags}", config.display())
}

/// Runs a replay, and returns the sends that it lists, or its error.
pub fn replay(network: &Network, flags: &str) -> Result<Vec<Value>, String> {
    let line = command(network, "replay", &format!("--json --server memory {flags}"));
    let output = network.workspace.command(&line).output().unwrap();
    let lines = String::from_utf8(output.stdout).unwrap();
    let items = lines.lines().map(|it| serde_json::from_str::<Value>(it).unwrap());
    match output.status.success() {
        true => Ok(items.filter(|it| it["send"].is_u64()).collect()),
        false => Err(String::from_utf8(output.stderr).unwrap()),
    }
}

/// Kills the agent, and replaces its store by a `backup`. Returns the unharmed store.
pub fn restore(network: &Network, backup: Store) -> Store {
    network.supervisor.kill(agent(0));
    // The journal may lack a step that was committed just before the kill. Nobody has seen that step.
    let newest = network.workspace.run(&command(network, "journal", ""))["newest_step"].as_u64();
    let twin = std::mem::replace(&mut *network.store(0), backup);
    assert!(twin.last.step - newest.unwrap() <= 1);
    network.connectors[0].run.lock().unwrap().push('\'');
    twin
}

pub fn health(network: &Network) -> String {
    String::from_utf8(network.workspace.command("health").output().unwrap().stdout).unwrap()
}

#[test]
fn a_backup_from_under_load_equals_its_twin_after_a_replay_that_is_killed_again_and_again() {
    let network = start();
    let mut backup = Store::default();
    under_load(&network, || {
        await_progress(&network);
        eventually(|| {
            backup = network.store(0).clone();
            backup.count(Waiting) > 0
        });
        network.store(0).closed.insert("bob".into());
        await_progress(&network);
        network.store(0).closed.clear();
        // The steps include a crash of the agent, and a snapshot.
        network.start_node(agent(0));
        while network.store(0).last.step <= backup.last.step + 530 {
            await_progress(&network);
        }
    });
    let paid = network.store(0).pay("rent", transfer(1, 500)).unwrap();
    network.audit();
    let first_lost = backup.last.step;
    let twin = restore(&network, backup.clone());
    network.start_node(agent(0));
    await_refusal(&network);
    assert_eq!(network.store(0).last.step, first_lost, "the agent has replayed by itself");
    eventually(|| {
        health(&network).contains(&format!("{}`", command(&network, "replay", "--server memory")))
    });
    network.workspace.assert_fails(&command(&network, "replay", "--server old"), "and not to old");

    // Each run is killed just before or just after a step's commit.
    for round in 0..6 {
        let line = command(&network, "replay", "--server memory");
        let (pid, at) = (Arc::new(AtomicU64::new(0)), network.store(0).last.step + 1 + 20 * round);
        let victim = pid.clone();
        network.connectors[0].set_hook(move |step, result| {
            if step.step >= at && result.is_some() == (round % 2 == 0) {
                eventually(|| victim.load(SeqCst) != 0);
                signal(victim.load(SeqCst), Signal::KILL);
            }
            Ok(())
        });
        let mut process = network.workspace.command(&line).stdout(Stdio::null()).spawn().unwrap();
        pid.store(process.id().into(), SeqCst);
        assert_eq!(process.wait().unwrap().code(), None, "it was not killed");
    }
    network.connectors[0].clear_hook();
    let listed = replay(&network, "").unwrap();
    let left = |store: &Store| store.sends.len() - store.count(Waiting);
    assert_eq!(listed.len(), left(&twin) - left(&backup));
    assert!(listed.iter().any(|it| it["key"] == "rent" && it["fate"] == "put_back"));
    let store = network.store(0).clone();
    assert!(store.sends == twin.sends && store.effects == twin.effects);
    assert_eq!((&store.balances, &store.numbered), (&twin.balances, &twin.numbered));

    // The agent goes on by itself, and the gate stays shut.
    assert_eq!(network.outcome(1, transfer(0, 3)), Delivered);
    eventually(|| health(&network).contains("takes no send until its owner runs"));
    assert_eq!(network.store(0).pay("new", notice(1, 1)), None);
    network.workspace.run(&command(&network, "open-gate", "--server memory"));
    assert_eq!(network.store(0).pay("rent", transfer(1, 500)), Some(paid));
    assert_eq!(network.balance(0, "alice"), twin.balance("alice"));
    under_load(&network, || await_progress(&network));
}

#[test]
fn a_replay_stops_at_a_send_that_the_restored_store_has_accepted_until_the_owner_cancels_it() {
    let network = start();
    let backup = network.store(0).clone();
    assert_eq!(network.outcome(0, transfer(1, 10)), Delivered);
    restore(&network, backup);
    // A snapshot of a server's memory keeps its gate open.
    let id = network.send(0, transfer(1, 700));
    let error = replay(&network, "").unwrap_err();
    assert!(
        error.contains(&format!("the id {id}")) && error.contains("--cancel-conflicts"),
        "{error}"
    );
    let listed = replay(&network, "--cancel-conflicts").unwrap();
    let fates =
        listed.iter().map(|it| (it["fate"].as_str().unwrap(), it["amount"].as_str().unwrap()));
    assert!(fates.eq([("cancelled", "700"), ("put_back", "10")]));
    network.start_node(agent(0));
    assert_eq!(network.outcome(1, notice(0, 1)), Delivered);
    network.audit();
    assert_eq!((network.balance(0, "alice"), network.balance(1, "bob")), (-11, 11));
}

#[test]
fn a_step_that_was_committed_and_never_journalled_is_copied_before_it_is_signed() {
    let network = start();
    let backup = network.store(0).clone();
    let (supervisor, has_crashed) = (network.supervisor.clone(), Arc::new(AtomicBool::new(false)));
    let crashed = has_crashed.clone();
    network.connectors[0].set_hook(move |_, result| {
        if result.is_some_and(|it| !it.sends.is_empty()) {
            supervisor.kill(agent(0));
            crashed.store(true, SeqCst);
        }
        Ok(())
    });
    network.store(0).pay("rent", Outgoing { data: "once".into(), ..transfer(1, 10) });
    eventually(|| has_crashed.load(SeqCst));
    network.connectors[0].clear_hook();
    network.start_node(agent(0));
    network.audit();
    let twin = restore(&network, backup);
    assert_eq!(replay(&network, "").unwrap()[0]["key"], "rent");
    assert!(network.store(0).sends == twin.sends);
}

#[test]
fn a_replay_leaves_an_active_agent_alone_and_needs_a_connector_that_offers_it() {
    let network = start();
    let failures = network.metric(0, "agent_sessions_failed_total");
    assert!(replay(&network, "").unwrap_err().contains("is active"));
    network.connectors[0].run.lock().unwrap().clear();
    assert!(replay(&network, "").unwrap_err().contains("cannot replay"));
    assert_eq!(network.outcome(0, transfer(1, 1)), Delivered);
    assert_eq!(network.metric(0, "agent_sessions_failed_total"), failures);
}
