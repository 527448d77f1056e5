//! Applies one node's faults in order: kills, failovers, pauses and Byzantine periods.
//!
//! Whenever an episode begins or ends, the node's process is brought to the state that the episodes
//! in force ask for. So a node that two faults hold down stays down until both end, and an attacker
//! that is killed restarts as an attacker.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use tidewater_deploy::Supervisor;
use tidewater_net::NodeName;

use super::cluster::{Cluster, turning_points};
use super::{disk, throttle};
use crate::scenario::{Action, Behaviour, Disk, Episode, Throttle};
use crate::seed::Seed;

/// The longest that a node waits for another process before it goes on regardless.
const PATIENCE: Duration = Duration::from_secs(2);

/// What a node's process is to be.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct NodeState {
    running: bool,
    paused: bool,
    behaviour: Option<Behaviour>,
    /// The episode in which its ledger was captured. The first replica's process then holds every key.
    capture: Option<usize>,
}

pub struct NodeController {
    name: NodeName,
    /// When a rotation brings it in, unless it is there from the start.
    joins: Option<Duration>,
    cluster: Arc<Cluster>,
    state: NodeState,
    /// The share of the time in which it may run.
    cpu: f64,
    /// Whether it is a primary that another host has replaced.
    is_replaced: bool,
    seed: Seed,
}

impl NodeController {
    pub fn enter(
        name: NodeName,
        joins: Option<Duration>,
        cluster: Arc<Cluster>,
        seed: Seed,
    ) -> Result<Self> {
        let mut actor = Self {
            name,
            joins,
            cluster,
            cpu: 1.0,
            is_replaced: false,
            state: NodeState::default(),
            seed,
        };
        actor.take(NodeState { running: joins.is_none(), ..NodeState::default() })?;
        Ok(actor)
    }

    /// Makes the node Byzantine now, if it is to be so from the start.
    pub fn turn_byzantine_early(&mut self) -> Result<()> {
        let episodes = &self.cluster.episodes;
        let dealt = episodes.iter().filter(|it| it.start.is_zero()).flat_map(Episode::attackers);
        let Some((_, behaviour)) = dealt.filter(|(node, _)| *node == self.name).last() else {
            return Ok(());
        };
        self.cluster.attackers.write_colluders(episodes, Duration::ZERO)?;
        self.take(NodeState { behaviour: Some(behaviour), ..self.state })
    }

    pub fn play(&mut self, start: Instant) -> Result<()> {
        let cluster = self.cluster.clone();
        let episodes = cluster.episodes.iter().enumerate();
        let own: Vec<_> = episodes
            .filter(|(_, episode)| episode.disables(self.name) || episode.throttles(self.name))
            .collect();
        let mut times: BTreeSet<_> = turning_points(own.iter().map(|(_, episode)| *episode));
        times.extend(own.iter().filter_map(|(_, episode)| copy_time(episode)).chain(self.joins));

        for time in times {
            if !self.wait_until(start + time) {
                return Ok(());
            }
            self.turn(time, &own).with_context(|| format!("{} at {time:?}", self.name))?;
        }
        while self.cpu < 1.0 && self.wait_until(Instant::now() + throttle::PERIOD) {}
        Ok(())
    }

    /// Waits until `moment`, and meanwhile keeps the process to its share of the processor.
    /// False if playing has stopped.
    fn wait_until(&self, moment: Instant) -> bool {
        let (cluster, mut period) = (&self.cluster, Instant::now());
        while self.cpu < 1.0 && !self.state.paused && period < moment && !cluster.is_closed() {
            self.supervisor().pause(self.name);
            cluster.wait_until(moment.min(period + throttle::PERIOD.mul_f64(1.0 - self.cpu)));
            self.supervisor().resume(self.name);
            period += throttle::PERIOD;
            cluster.wait_until(moment.min(period));
        }
        cluster.wait_until(moment)
    }

    fn supervisor(&self) -> &Supervisor {
        self.cluster.databases.supervisor(self.name)
    }

    fn has_slow_syncs(&self) -> bool {
        !throttle::of(self.name, &self.cluster.episodes).sync.is_zero()
    }

    fn slow_down(&mut self, to: Throttle) -> Result<()> {
        self.cpu = to.cpu;
        match self.has_slow_syncs() {
            true => throttle::set_sync_delay(&self.cluster.host, self.name, to.sync),
            false => Ok(()),
        }
    }

    pub fn heal(&mut self) -> Result<()> {
        self.slow_down(Throttle::NONE)?;
        self.take(NodeState {
            running: self.has_process(self.state.capture),
            paused: false,
            ..self.state
        })
    }

    fn turn(&mut self, time: Duration, own: &[(usize, &Episode)]) -> Result<()> {
        let cluster = self.cluster.clone();
        let data = cluster.host.data(self.name);
        for (number, _) in own.iter().filter(|(_, episode)| copy_time(episode) == Some(time)) {
            disk::copy(&data, &self.stale_copy(*number), || self.hold_still())?;
            self.take(self.state)?;
        }

        for &(number, episode) in own.iter().filter(|(_, episode)| episode.end == Some(time)) {
            if let Action::Failover { comes_back } = episode.action {
                self.fail_over(number, comes_back)?;
            }
        }

        let state = self.stance_at(time, own);
        if state.behaviour.is_some() && self.state.behaviour.is_none() {
            self.let_the_reformed_return(time);
        }
        cluster.attackers.write_colluders(&cluster.episodes, time)?;
        self.take(state)?;
        if let (NodeName::Database(ledger), true) = (self.name, self.joins == Some(time)) {
            cluster.databases.start_standbys(|it| it == ledger)?;
        }
        self.slow_down(throttle::of(
            self.name,
            cluster.episodes.iter().filter(|it| it.covers(time)),
        ))?;

        for &(number, episode) in own {
            if episode.start == time {
                cluster.began(number);
                match episode.action {
                    Action::Kill(Disk::Empty) => disk::erase(&data)?,
                    Action::Kill(Disk::Stale(_)) => {
                        disk::put_back(&self.stale_copy(number), &data)?
                    }
                    Action::Kill(Disk::Damaged) => {
                        let purpose = format!("damage {}", self.name);
                        disk::damage(&data, &mut self.seed.stream(&purpose, number as u64))?
                    }
                    _ => {}
                }
            }
            if episode.end == Some(time) && !matches!(episode.action, Action::Failover { .. }) {
                cluster.released(number, 1);
            }
        }
        Ok(())
    }

    /// Puts a standby in the place of this dead database. The episode ends with the promotion, so what
    /// the operator does afterwards counts in the recovery.
    fn fail_over(&mut self, episode: usize, comes_back: bool) -> Result<()> {
        let NodeName::Database(ledger) = self.name else { bail!("only a database fails over") };
        let (cluster, databases) = (&self.cluster, &self.cluster.databases);
        if !databases.is_operator(ledger) {
            self.is_replaced = true;
            cluster.released(episode, 1);
            return Ok(());
        }
        // A failover that overlaps this one may have just promoted another.
        self.supervisor().kill(self.name);
        let lost = cluster.block_on(databases.promote(ledger))?;
        self.state = NodeState { running: true, ..NodeState::default() };
        cluster.released(episode, 1);
        cluster.block_on(databases.restore_second_copy(ledger))?;
        if comes_back { databases.start_server(ledger, lost) } else { Ok(()) }
    }

    fn stance_at(&self, time: Duration, own: &[(usize, &Episode)]) -> NodeState {
        let in_force = || own.iter().map(|(_, episode)| *episode).filter(|it| it.covers(time));
        let killed = in_force()
            .any(|episode| matches!(episode.action, Action::Kill(_) | Action::Failover { .. }));
        let dealt = in_force().flat_map(Episode::attackers).filter(|(node, _)| *node == self.name);
        let captures = own.iter().filter(|(_, it)| it.covers(time) && it.captures(self.name));
        let capture = captures.map(|&(number, _)| number).next();
        NodeState {
            capture,
            running: !killed
                && !self.is_replaced
                && self.has_process(capture)
                && self.joins.is_none_or(|joins| joins <= time),
            paused: in_force().any(|episode| episode.action == Action::Pause),
            behaviour: dealt.last().map(|(_, behaviour)| behaviour),
        }
    }

    fn has_process(&self, capture: Option<usize>) -> bool {
        capture.is_none() || matches!(self.name, NodeName::Replica(_, 0))
    }

    fn take(&mut self, new: NodeState) -> Result<()> {
        let has_slow_syncs = self.has_slow_syncs();
        let Self { name, cluster, .. } = self;
        let supervisor = cluster.databases.supervisor(*name);
        let old = std::mem::replace(&mut self.state, new);
        if !new.running || cluster.databases.is_remote(*name) {
            supervisor.kill(*name);
        } else if !old.running || (old.behaviour, old.capture) != (new.behaviour, new.capture) {
            let launch = match (new.capture, new.behaviour) {
                (Some(episode), _) => {
                    cluster.attackers.capture(*name, &cluster.episodes[episode], cluster.length)?
                }
                (None, Some(behaviour)) => cluster.attackers.launch(*name, behaviour),
                (None, None) => cluster.databases.launch(*name)?,
            };
            let launch = if has_slow_syncs {
                throttle::with_slow_syncs(&cluster.host, *name, launch)?
            } else {
                launch
            };
            supervisor.start(*name, launch)?;
        }
        if new.paused {
            supervisor.pause(*name)
        } else {
            supervisor.resume(*name)
        }
        Ok(())
    }

    /// An honest process takes a moment to replace an attacker. If another node became Byzantine
    /// within that moment, the network would have more faults than the scenario asks for.
    fn let_the_reformed_return(&self, time: Duration) {
        let deadline = Instant::now() + PATIENCE;
        for (number, episode) in self.cluster.episodes.iter().enumerate() {
            let just_ended = episode.end.is_some_and(|end| end <= time && time < end + PATIENCE);
            for (reformed, _) in episode.attackers().filter(|_| just_ended) {
                self.cluster.wait_for_end(number, deadline);
                if self.cluster.supervisor.pids().contains_key(&reformed) {
                    self.cluster.wait_for_listener(reformed, deadline);
                }
            }
        }
    }

    /// Pauses the process, and waits for the writes that its threads are in the middle of.
    fn hold_still(&self) {
        let (supervisor, deadline) = (self.supervisor(), Instant::now() + PATIENCE);
        supervisor.pause(self.name);
        while self.state.running && !supervisor.is_paused(self.name) && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    fn stale_copy(&self, episode: usize) -> PathBuf {
        self.cluster.host.data(self.name).with_extension(format!("stale-{episode}"))
    }
}

/// When the copy that a stale disk goes back to is taken. None can be older than the first phase.
fn copy_time(episode: &Episode) -> Option<Duration> {
    let Action::Kill(Disk::Stale(age)) = episode.action else { return None };
    Some(episode.start.saturating_sub(age))
}
