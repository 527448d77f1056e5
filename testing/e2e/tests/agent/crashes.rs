//! Crashes, lost replies and takeovers under load: nothing is lost or repeated, and no height gets
//! two headers.

use std::net::{SocketAddr, TcpListener};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use tidewater_connector::api::{CommitRequest, ConnectorError, Outgoing};
use tidewater_deploy::{Shape, Topology};
use tidewater_net::NodeName;
use tidewater_protocol::LedgerId;
use tokio::sync::watch;

use crate::driver::eventually;
use crate::memory_connector::Stage;
use crate::network::{BINARY, Network, agent, metric_at, notice, transfer};

/// Runs `faults` while both ledgers send transfers and notices, some of which fail, and then audits.
pub fn under_load(network: &Network, faults: impl FnOnce()) {
    struct Stop<'a>(&'a AtomicBool);
    impl Drop for Stop<'_> {
        fn drop(&mut self) {
            self.0.store(true, SeqCst);
        }
    }
    let is_stopped = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for count in (1..).take_while(|_| !is_stopped.load(SeqCst)) {
                for (from, to) in [(0, 1), (1, 0)] {
                    let send = match count % 7 {
                        0 => Outgoing { recipient: "nobody".into(), ..transfer(to, count) },
                        1 => Outgoing { asset: "XYZ".into(), ..transfer(to, count) },
                        2 => notice(to, count as usize % 3000),
                        _ => transfer(to, count),
                    };
                    network.send(from, send);
                }
                std::thread::sleep(Duration::from_millis(1));
            }
        });
        let _stop = Stop(&is_stopped);
        faults();
    });
    network.audit();
    let total = |ledger| network.store(ledger).balances.values().sum::<i128>();
    assert_eq!(total(0) + total(1), 0);
}

/// Waits until ledger 0 has learnt of more deliveries.
#[track_caller]
pub fn await_progress(network: &Network) {
    let before = network.store(0).count(Stage::Delivered);
    eventually(|| network.store(0).count(Stage::Delivered) > before);
}

/// The kinds of step in which a fault is worth injecting.
const STEPS: [fn(&CommitRequest) -> bool; 5] = [
    |step| step.effects.iter().any(|it| it.recipient == "nobody"),
    |step| !step.numbered.is_empty() && !step.takes.is_empty(),
    |step| !step.refused.is_empty(),
    |step| step.records.iter().any(|it| it.log >= 16),
    |step| !step.deletions.is_empty(),
];

#[test]
fn a_crash_or_a_lost_reply_before_or_after_any_kind_of_commit_loses_and_repeats_nothing() {
    let network =
        Network::start(2, |topology| topology.parameters.checkpoint_ms = 4.try_into().unwrap());
    under_load(&network, || {
        for is_wanted in STEPS {
            for (is_after, is_crash) in [(false, false), (false, true), (true, false), (true, true)]
            {
                let (faults, supervisor) =
                    (Arc::new(AtomicUsize::new(0)), network.supervisor.clone());
                let injected = faults.clone();
                network.connectors[0].set_hook(move |step, result| {
                    if result.is_some() != is_after || !is_wanted(step) || injected.load(SeqCst) > 0
                    {
                        return Ok(());
                    }
                    if is_crash {
                        supervisor.kill(agent(0));
                    }
                    injected.fetch_add(1, SeqCst);
                    // A step whose agent has just crashed is still committed.
                    if is_crash {
                        Ok(())
                    } else {
                        Err(ConnectorError::Unavailable("injected".into()))
                    }
                });
                eventually(|| faults.load(SeqCst) > 0);
                if is_crash {
                    network.start_node(agent(0));
                }
                await_progress(&network);
            }
        }
    });
    assert!(network.supervisor.unexpected_exits().is_empty());
}

#[test]
fn a_busy_lane_gets_a_spare_share_and_a_crash_after_that_step_loses_nothing() {
    const SHARE: usize = 1 << 20;
    // Among six ledgers an equal share is less than that.
    let network = Network::start(6, |_| {});
    let (has_crashed, supervisor) = (Arc::new(AtomicBool::new(false)), network.supervisor.clone());
    let crashed = has_crashed.clone();
    network.connectors[0].set_hook(move |_, result| {
        let taken: usize = result.iter().flat_map(|it| &it.sends).map(|it| it.data.len()).sum();
        if taken > SHARE && !crashed.load(SeqCst) {
            supervisor.kill(agent(0));
            crashed.store(true, SeqCst);
        }
        Ok(())
    });
    let mut store = network.store(0);
    (0..512).for_each(|_| _ = store.send(notice(1, SHARE / 64)));
    drop(store);
    eventually(|| has_crashed.load(SeqCst));
    network.start_node(agent(0));
    network.audit();
    assert_eq!(network.store(0).count(Stage::Delivered), 512);
}

#[test]
fn agents_that_are_killed_at_any_time_lose_and_repeat_nothing() {
    let network = Network::start(2, |_| {});
    under_load(&network, || {
        for round in 0..24 {
            std::thread::sleep(Duration::from_millis(round * 37 % 400));
            network.start_node(agent(round as usize % 2));
            if round % 4 == 3 {
                await_progress(&network);
            }
        }
    });
}

/// Forwards connections to the current target, and closes them when it changes, as a virtual IP does.
fn forward(network: &Network, listener: TcpListener, target: watch::Receiver<SocketAddr>) {
    listener.set_nonblocking(true).unwrap();
    network.runtime.spawn(async move {
        let listener = tokio::net::TcpListener::from_std(listener).unwrap();
        while let Ok((mut caller, _)) = listener.accept().await {
            let mut target = target.clone();
            tokio::spawn(async move {
                let address = *target.borrow_and_update();
                let Ok(mut agent) = tokio::net::TcpStream::connect(address).await else { return };
                _ = (caller.set_nodelay(true), agent.set_nodelay(true));
                tokio::select! {
                    _ = tokio::io::copy_bidirectional(&mut caller, &mut agent) => {}
                    _ = target.changed() => {}
                }
            });
        }
    });
}

#[test]
fn a_standby_takes_over_from_a_paused_agent_and_the_old_one_wakes_up_harmlessly() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let network = Network::start(2, |topology| {
        let placement = topology.hosts[0].nodes.get_mut(&agent(0)).unwrap();
        placement.address = listener.local_addr().unwrap().to_string();
    });
    // Without a run, each takeover would need the operator's word.
    *network.connectors[0].run.lock().unwrap() = "first".into();
    let (host, standby) = (network.workspace.host(), NodeName::Replica(LedgerId(0), 1));
    // Another topology reserves two free ports.
    let shape = Shape { ledgers: 2, replicas: 1, validators: 4, relayers: 1, accounts: 2 };
    let place = Topology::local(shape, [127, 0, 0, 1].into()).unwrap().nodes()[&agent(0)].clone();
    let agents = [
        (agent(0), host.listen(agent(0)).unwrap(), host.metrics(agent(0)).unwrap()),
        (standby, place.listen, place.metrics),
    ];
    let (target, receiver) = watch::channel(agents[0].1);
    forward(&network, listener, receiver);
    agents.iter().for_each(|(_, listen, _)| network.watch(network.channel(0, Some(*listen))));
    assert_eq!(network.outcome(0, transfer(1, 1)), Stage::Delivered);

    let config = host.config(standby);
    std::fs::copy(host.config(agent(0)), &config).unwrap();
    network.configure(&config, "listen", place.listen.to_string());
    network.configure(&config, "metrics", place.metrics.to_string());
    network.configure(&config, "last_signed", "standby.last-signed");
    network.supervisor.start(standby, host.launch(standby, Path::new(BINARY))).unwrap();
    eventually(|| network.log(standby).contains("stands by"));

    under_load(&network, || {
        // The active agent is paused while its step is being committed, so it wakes up to the reply.
        for (round, is_committed) in [true, false, true].into_iter().enumerate() {
            let ((old, _, old_metrics), (_, listen, metrics)) =
                (agents[round % 2], agents[1 - round % 2]);
            let (supervisor, mut is_armed) = (network.supervisor.clone(), true);
            network.connectors[0].set_hook(move |step, result| {
                if result.is_some() != is_committed
                    || step.effects.is_empty()
                    || !std::mem::take(&mut is_armed)
                {
                    return Ok(());
                }
                supervisor.pause(old);
                eventually(|| supervisor.is_paused(old));
                if is_committed {
                    Ok(())
                } else {
                    Err(ConnectorError::Unavailable("injected".into()))
                }
            });
            eventually(|| metric_at(metrics, "agent_active") == Some(1.0));
            target.send_replace(listen);
            await_progress(&network);
            network.supervisor.resume(old);
            eventually(|| metric_at(old_metrics, "agent_active") == Some(0.0));
            await_progress(&network);
        }
    });
    assert!(network.supervisor.unexpected_exits().is_empty());
}
