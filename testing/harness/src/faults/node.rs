//! One node's part: its kills, pauses and betrayals, in the order of time.
//!
//! At each turning point the node's process is brought to the stance that the episodes in force ask
//! for. So a node that two faults hold down stays down until both end, and an attacker that is killed
//! comes back as an attacker.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tidewater_net::NodeName;

use super::stage::{Stage, turning_points};
use super::{disk, throttle};
use crate::scenario::{Action, Behaviour, Disk, Episode, Throttle};
use crate::seed::Seed;

/// The longest that a node waits for another process before it goes on regardless.
const PATIENCE: Duration = Duration::from_secs(2);

/// What a node's process is to be.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Stance {
    running: bool,
    paused: bool,
    behaviour: Option<Behaviour>,
    /// The episode in which its ledger was captured. The first replica's process then holds every key.
    capture: Option<usize>,
}

pub struct Actor {
    name: NodeName,
    /// When a rotation brings it in, unless it is there from the start.
    joins: Option<Duration>,
    stage: Arc<Stage>,
    stance: Stance,
    /// The share of the time in which it may run.
    cpu: f64,
    seed: Seed,
}

impl Actor {
    pub fn enter(
        name: NodeName,
        joins: Option<Duration>,
        stage: Arc<Stage>,
        seed: Seed,
    ) -> Result<Self> {
        let mut actor = Self { name, joins, stage, cpu: 1.0, stance: Stance::default(), seed };
        actor.take(Stance { running: joins.is_none(), ..Stance::default() })?;
        Ok(actor)
    }

    pub fn play(&mut self, start: Instant) -> Result<()> {
        let stage = self.stage.clone();
        let episodes = stage.episodes.iter().enumerate();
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
        let (stage, mut period) = (&self.stage, Instant::now());
        while self.cpu < 1.0 && !self.stance.paused && period < moment && !stage.is_closed() {
            stage.supervisor.pause(self.name);
            stage.wait_until(moment.min(period + throttle::PERIOD.mul_f64(1.0 - self.cpu)));
            stage.supervisor.resume(self.name);
            period += throttle::PERIOD;
            stage.wait_until(moment.min(period));
        }
        stage.wait_until(moment)
    }

    fn has_slow_syncs(&self) -> bool {
        !throttle::of(self.name, &self.stage.episodes).sync.is_zero()
    }

    fn slow_down(&mut self, to: Throttle) -> Result<()> {
        self.cpu = to.cpu;
        match self.has_slow_syncs() {
            true => throttle::set_sync_delay(&self.stage.host, self.name, to.sync),
            false => Ok(()),
        }
    }

    pub fn heal(&mut self) -> Result<()> {
        self.slow_down(Throttle::NONE)?;
        self.take(Stance {
            running: self.has_process(self.stance.capture),
            paused: false,
            ..self.stance
        })
    }

    fn turn(&mut self, time: Duration, own: &[(usize, &Episode)]) -> Result<()> {
        let stage = self.stage.clone();
        let data = stage.host.data(self.name);
        for (number, _) in own.iter().filter(|(_, episode)| copy_time(episode) == Some(time)) {
            disk::copy(&data, &self.stale_copy(*number), || self.hold_still())?;
            self.take(self.stance)?;
        }

        let stance = self.stance_at(time, own);
        if stance.behaviour.is_some() && self.stance.behaviour.is_none() {
            self.let_the_reformed_return(time);
        }
        stage.attackers.convene(&stage.episodes, time)?;
        self.take(stance)?;
        self.slow_down(throttle::of(
            self.name,
            stage.episodes.iter().filter(|it| it.covers(time)),
        ))?;

        for &(number, episode) in own {
            if episode.start == time {
                stage.began(number);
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
            if episode.end == Some(time) {
                stage.released(number, 1);
            }
        }
        Ok(())
    }

    fn stance_at(&self, time: Duration, own: &[(usize, &Episode)]) -> Stance {
        let in_force = || own.iter().map(|(_, episode)| *episode).filter(|it| it.covers(time));
        let killed = in_force().any(|episode| matches!(episode.action, Action::Kill(_)));
        let dealt = in_force().flat_map(Episode::attackers).filter(|(node, _)| *node == self.name);
        let captures = own.iter().filter(|(_, it)| it.covers(time) && it.captures(self.name));
        let capture = captures.map(|&(number, _)| number).next();
        Stance {
            capture,
            running: !killed
                && self.has_process(capture)
                && self.joins.is_none_or(|joins| joins <= time),
            paused: in_force().any(|episode| episode.action == Action::Pause),
            behaviour: dealt.last().map(|(_, behaviour)| behaviour),
        }
    }

    fn has_process(&self, capture: Option<usize>) -> bool {
        capture.is_none() || matches!(self.name, NodeName::Replica(_, 0))
    }

    fn take(&mut self, new: Stance) -> Result<()> {
        let has_slow_syncs = self.has_slow_syncs();
        let Self { name, stage, .. } = self;
        let old = std::mem::replace(&mut self.stance, new);
        if !new.running {
            stage.supervisor.kill(*name);
        } else if !old.running || (old.behaviour, old.capture) != (new.behaviour, new.capture) {
            let launch = match (new.capture, new.behaviour) {
                (Some(episode), _) => {
                    stage.attackers.capture(*name, &stage.episodes[episode], stage.length)?
                }
                (None, Some(behaviour)) => stage.attackers.launch(*name, behaviour),
                (None, None) => stage.honest_launch(*name),
            };
            let launch = if has_slow_syncs {
                throttle::with_slow_syncs(&stage.host, *name, launch)?
            } else {
                launch
            };
            stage.supervisor.start(*name, launch)?;
        }
        if new.paused {
            stage.supervisor.pause(*name)
        } else {
            stage.supervisor.resume(*name)
        }
        Ok(())
    }

    /// An honest process takes a moment to replace an attacker. Turning traitor within that moment
    /// would give the network more faults than the scenario asks it to bear.
    fn let_the_reformed_return(&self, time: Duration) {
        let deadline = Instant::now() + PATIENCE;
        for (number, episode) in self.stage.episodes.iter().enumerate() {
            let just_ended = episode.end.is_some_and(|end| end <= time && time < end + PATIENCE);
            for (reformed, _) in episode.attackers().filter(|_| just_ended) {
                self.stage.wait_for_end(number, deadline);
                if self.stage.supervisor.pids().contains_key(&reformed) {
                    self.stage.wait_for_listener(reformed, deadline);
                }
            }
        }
    }

    /// Pauses the process, and waits for the writes that its threads are in the middle of.
    fn hold_still(&self) {
        let (supervisor, deadline) = (&self.stage.supervisor, Instant::now() + PATIENCE);
        supervisor.pause(self.name);
        while self.stance.running && !supervisor.is_paused(self.name) && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    fn stale_copy(&self, episode: usize) -> PathBuf {
        self.stage.host.data(self.name).with_extension(format!("stale-{episode}"))
    }
}

/// When the copy that a stale disk goes back to is taken. None can be older than the first phase.
fn copy_time(episode: &Episode) -> Option<Duration> {
    let Action::Kill(Disk::Stale(age)) = episode.action else { return None };
    Some(episode.start.saturating_sub(age))
}
