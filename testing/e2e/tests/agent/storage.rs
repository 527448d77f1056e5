//! What the agent keeps in its connector's store, and in its own memory.

use std::time::Duration;

use tidewater_connector::LedgerError;
use tidewater_protocol::{LedgerId, Sequence};

use crate::driver::eventually;
use crate::memory_connector::Stage::{Delivered, Numbered};
use crate::network::{Network, agent, notice, transfer};

/// The number of the agent's log of that lane's messages.
const MESSAGES_TO_LEDGER_1: u32 = 18;

/// Whether ledger 0 gives a valid proof of its message `sequence` to ledger 1.
fn prove(network: &Network, sequence: u64) -> Result<(), LedgerError> {
    network.runtime.block_on(async {
        let (source, to) = (&network.sources[0], LedgerId(1));
        let head = source.newest().await?.header().outbound[to.index()];
        source.read(to, Sequence(sequence)..Sequence(sequence + 1), head, 1 << 20).await.map(drop)
    })
}

/// Sends on the lane from ledger 0 to ledger 2 until ledger 0 has stored two more snapshots.
fn await_snapshots(network: &Network) {
    let until = network.store(0).last.step + 1100;
    while network.store(0).last.step < until {
        network.send(0, notice(2, 1));
        std::thread::sleep(Duration::from_millis(2));
    }
}

#[test]
fn pruning_drops_no_unacknowledged_message_and_no_proof_that_a_validator_needs() {
    let network = Network::start(3, |topology| {
        topology.retention_s = Some(0);
        topology.keep_bytes = Some(0);
        topology.parameters.checkpoint_ms = 3.try_into().unwrap();
    });
    let [away, other] = ["validator/0", "validator/1"].map(|name| name.parse().unwrap());
    (0..700).for_each(|count| _ = network.send(0, notice(1, count)));
    network.audit();
    network.supervisor.kill(away);
    (0..2000).for_each(|_| _ = network.send(0, transfer(1, 1)));
    network.audit();
    // Nothing is released before ledger 1 has confirmed it, which can be two seconds after its outcome.
    eventually(|| {
        assert_eq!(network.outcome(0, notice(2, 1)), Delivered);
        network.store(0).released.get(&MESSAGES_TO_LEDGER_1) >= Some(&700)
    });
    network.supervisor.kill(agent(1));
    (0..5000).for_each(|_| _ = network.send(0, transfer(1, 1)));
    await_snapshots(&network);

    // A restart empties the agent's memory, so these proofs come from the store.
    network.start_node(agent(0));
    assert_eq!(network.outcome(0, notice(2, 1)), Delivered);
    [0, 255, 256, 699, 2699, 2700, 7699].into_iter().for_each(|it| prove(&network, it).unwrap());
    assert!(network.store(0).prune() > 10);
    assert!(matches!(prove(&network, 0), Err(LedgerError::Pruned)));
    network.supervisor.kill(other);
    network.start_node(away);
    network.start_node(agent(1));
    network.audit();
    assert_eq!(network.store(1).balance("bob"), 7000);
}

#[test]
fn a_backlog_is_kept_in_the_connectors_store_and_not_in_the_agents_memory() {
    const SENDS: usize = 100_000;
    let network = Network::start(2, |topology| topology.parameters.limits.bytes_per_s = 1 << 30);
    assert_eq!(network.outcome(0, transfer(1, 1)), Delivered);
    network.supervisor.kill(agent(1));
    let send = notice(1, 4000);
    (0..SENDS).for_each(|_| _ = network.send(0, send.clone()));
    eventually(|| network.store(0).count(Numbered) == SENDS);
    let pid = network.supervisor.pids()[&agent(0)];
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    let peak_mb = peak.unwrap().trim().parse::<usize>().unwrap() >> 10;
    assert!(peak_mb < 130, "the agent took {peak_mb} MB for a backlog of 400 MB");
    network.start_node(agent(0));
    network.start_node(agent(1));
    network.audit();
}

#[test]
fn an_idle_ledger_stores_nothing_but_the_steps_that_its_next_snapshot_deletes() {
    let network = Network::start(2, |_| {});
    assert_eq!(network.outcome(0, transfer(1, 1)), Delivered);
    let lasting = || network.store(0).records.keys().filter(|(log, _)| *log != 0).count();
    eventually(|| {
        let (records, step) = (lasting(), network.store(0).last.step);
        std::thread::sleep(Duration::from_secs(3));
        lasting() == records && (1..=4).contains(&(network.store(0).last.step - step))
    });
}
