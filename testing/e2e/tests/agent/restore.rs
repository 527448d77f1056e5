//! A store that is restored to an earlier time.

use std::time::Duration;

use futures::StreamExt;
use tidewater_ledger_client::Client;
use tidewater_net::Dialer;
use tidewater_protocol::{
    Adoption, Epoch, Era, LedgerId, MemoryTree, Resumption, Sequence, Submission,
};
use tokio::time::timeout;

use crate::driver::eventually;
use crate::memory_connector::Stage::{Delivered, InDoubt};
use crate::network::{Network, agent, transfer};

/// Waits until ledger 0 says that it has lost a header, and checks that it then commits nothing.
#[track_caller]
pub fn await_refusal(network: &Network) {
    eventually(|| network.condition(0).is_some_and(|it| it.lost.is_some()));
    let step = network.store(0).last.step;
    std::thread::sleep(Duration::from_millis(1500));
    assert_eq!(network.store(0).last.step, step);
    assert_eq!(network.metric(0, "ledger_blocks_lost"), Some(1.0));
    assert_eq!(network.metric(0, "agent_active"), Some(0.0));
}

/// Starts the agent as on a new machine, so that only the validators know what it has signed.
fn start_afresh(network: &Network) {
    network.lose_agents_disk();
    network.start_node(agent(0));
}

/// The tree of ledger 0's first two messages to ledger 1.
fn first_two_messages(network: &Network) -> MemoryTree {
    let source = &network.sources[0];
    let head = network.runtime.block_on(source.newest()).unwrap().header().outbound[1];
    let read = source.read(LedgerId(1), Sequence(0)..Sequence(2), head, 1 << 20);
    network.runtime.block_on(read).unwrap().messages.leaf_hashes().collect()
}

/// Makes ledger 1 adopt ledger 0's recovery, and resume their lane after the first message.
fn adopt(network: &Network, applied: &MemoryTree) {
    let (source, to, faucet) = (&network.sources[0], LedgerId(1), network.dir.faucet().unwrap());
    let proof = network.runtime.block_on(source.handovers(Epoch(0))).unwrap().recoveries.remove(0);
    let (kept, head) = (applied.head_at(1).unwrap(), proof.signed_header.header.outbound[1]);
    let consistency = network.runtime.block_on(source.consistency(to, kept, head)).unwrap();
    let pages = Resumption::at(kept, consistency, Sequence(1)).pages(applied, 2);
    let mut adoption = Adoption::new(to, proof, pages.unwrap().remove(0));
    (0..2).for_each(|index| adoption.approve(index, &faucet.governor(to, index)));
    network.submit(1, Submission::Adoption(adoption));
}

#[test]
fn an_agent_learns_from_the_validators_of_a_restore_and_goes_on_only_after_a_recovery() {
    let network = Network::start(2, |_| {});
    assert_eq!(network.outcome(0, transfer(1, 1)), Delivered);
    let backup = network.store(0).clone();
    assert_eq!(network.outcome(0, transfer(1, 10)), Delivered);
    let applied = first_two_messages(&network);
    network.supervisor.kill(agent(0));
    *network.store(0) = backup;
    let waiting = network.send(0, transfer(1, 100));
    start_afresh(&network);
    await_refusal(&network);
    let health = network.workspace.command("health").output().unwrap();
    let text = String::from_utf8(health.stdout).unwrap();
    assert!(!health.status.success() && text.contains("restored from an old backup"), "{text}");

    let workspace = &network.workspace;
    workspace.run("recovery propose plan.toml");
    (0..2).for_each(|governor| _ = workspace.govern("order", 0, governor));
    (0..2).for_each(|governor| _ = workspace.govern("reconcile", 0, governor));
    adopt(&network, &applied);
    eventually(|| network.store(0).stage(waiting) == InDoubt);
    // Once the agent takes sends of any age again, it compares no more of them.
    let (ended, has_ended) = std::sync::mpsc::channel();
    network.connectors[0].set_hook(move |step, _| {
        if step.takes.iter().any(|it| it.made_before_ms == 0) {
            _ = ended.send(());
        }
        Ok(())
    });
    eventually(|| has_ended.try_recv().is_ok());
    network.store(0).resend(waiting);
    eventually(|| network.store(0).stage(waiting) == Delivered);
    assert_eq!(network.store(1).balance("bob"), 111);
    network.start_node(agent(0));
    assert_eq!(network.outcome(0, transfer(1, 1000)), Delivered);
    network.assert_no_fork();
}

#[test]
fn a_stream_of_an_agents_blocks_does_not_go_on_in_a_restored_history() {
    let network = Network::start(2, |_| {});
    assert_eq!(network.outcome(0, transfer(1, 1)), Delivered);
    let backup = network.store(0).clone();
    assert_eq!(network.outcome(0, transfer(1, 10)), Delivered);
    let applied = first_two_messages(&network);
    let _context = network.runtime.enter();
    let client = Client::new(network.dir.network(), &Dialer::anonymous());
    let mut blocks = client.blocks(LedgerId(0), None).unwrap();
    let mut next =
        || network.runtime.block_on(timeout(Duration::from_secs(60), blocks.next())).unwrap();
    next().unwrap();
    network.supervisor.kill(agent(0));
    let lost_step = std::mem::replace(&mut *network.store(0), backup).last.step;
    network.start_node(agent(0));
    await_refusal(&network);

    let workspace = &network.workspace;
    workspace.run("recovery propose plan.toml");
    (0..2).for_each(|governor| _ = workspace.govern("order", 0, governor));
    (0..2).for_each(|governor| _ = workspace.govern("reconcile", 0, governor));
    adopt(&network, &applied);
    // The stream is read again only when the ledger is well past the lost height.
    eventually(|| network.store(0).last.step > lost_step + 4);
    while let Some(block) = next() {
        assert_eq!(block.finality.header().era, Era(0), "the stream has missed the restore");
    }
}

#[test]
fn a_running_agent_notices_a_restore_and_goes_on_when_the_newer_store_is_back() {
    let network = Network::start(2, |_| {});
    assert_eq!(network.outcome(0, transfer(1, 1)), Delivered);
    // Only heartbeats follow the backup, so no validator has seen a header that it lacks.
    eventually(|| network.metric(0, "lane_unacknowledged{destination=\"1\"}") == Some(0.0));
    let backup = network.store(0).clone();
    eventually(|| network.store(0).last.step > backup.last.step + 2);
    let newer = std::mem::replace(&mut *network.store(0), backup);
    await_refusal(&network);
    network.start_node(agent(0));
    await_refusal(&network);
    *network.store(0) = newer;
    assert_eq!(network.outcome(0, transfer(1, 1)), Delivered);
    network.audit();
}

#[test]
fn an_agent_signs_nothing_until_a_quorum_of_validators_has_answered() {
    let network = Network::start(2, |_| {});
    assert_eq!(network.outcome(0, transfer(1, 1)), Delivered);
    let validators = ["validator/0", "validator/1"].map(|name| name.parse().unwrap());
    validators.iter().for_each(|name| network.supervisor.kill(*name));
    start_afresh(&network);
    // Not even the operator's word replaces the validators.
    let word = network.workspace.host().folder().join("ledger-0-0.last-signed.store-is-current");
    std::fs::write(word, "").unwrap();
    eventually(|| network.condition(0).is_some_and(|it| it.awaits_validators));
    let step = network.store(0).last.step;
    std::thread::sleep(Duration::from_millis(1500));
    assert_eq!(network.store(0).last.step, step);
    network.start_node(validators[0]);
    assert_eq!(network.outcome(0, transfer(1, 1)), Delivered);
}
