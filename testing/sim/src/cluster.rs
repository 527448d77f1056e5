//! The simulated machines: starting them, cutting their power, and replacing their disks while they
//! are down.
//!
//! A node may stop by itself only if a disk fault was injected. It is then restarted, like any node
//! that was stopped.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, bail};
use commonware_runtime::deterministic::Context;
use commonware_runtime::{Handle, Spawner, Supervisor};
use futures::FutureExt;
use tidewater_ledger_node::Replica;
use tidewater_ledger_store::Fault;

use crate::net::Name;
use crate::nodes;
use crate::rng::SimRng;
use crate::storage::{Drive, DriveId};
use crate::world::{REVISED_LEDGER, Setup, World};

/// The interval at which the machines are polled. A stopped node's last task has ended by the next
/// poll.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
pub const FOR_GOOD: Duration = Duration::from_secs(3600);

enum Power {
    On { life: Handle<Result<()>>, may_fail: bool },
    OffUntil(Duration),
}

struct Machine {
    power: Power,
    drive: Drive,
    /// A copy of the machine's drive from an earlier start.
    backup: Option<Drive>,
}

pub struct Cluster {
    pub world: Arc<World>,
    context: Context,
    machines: BTreeMap<Name, Machine>,
    drives: u32,
}

impl Cluster {
    pub fn new(context: Context, rng: SimRng, setup: Setup) -> Self {
        let world = Arc::new(World::new(context.child("clock"), rng, setup));
        let cluster = Self { world, context, machines: BTreeMap::new(), drives: 0 };
        cluster.spawn(|world| async move {
            loop {
                world.sleep(Duration::from_millis(1)).await;
                world.net.lock().deliver(world.now());
            }
        });
        cluster
    }

    /// Starts a task that no fault touches.
    pub fn spawn<F: Future<Output = ()> + Send + 'static>(
        &self,
        task: impl FnOnce(Arc<World>) -> F,
    ) {
        let task = task(self.world.clone());
        self.context.child("task").spawn(|_| task);
    }

    pub fn names(&self) -> Vec<Name> {
        self.machines.keys().copied().collect()
    }

    /// Adds a machine with an empty disk, which starts at once.
    pub fn add(&mut self, name: Name) {
        let (power, drive) = (Power::OffUntil(Duration::ZERO), Drive::empty(self.next_drive()));
        drive.is_first_start.store(true, Relaxed);
        self.machines.insert(name, Machine { power, drive, backup: None });
    }

    /// Adds a machine with a copy of the disk of `original`, which has been down for a while.
    pub fn add_twin(&mut self, twin: Name, original: Name) {
        self.add(twin);
        let id = self.next_drive();
        let drive = self.machines[&original].drive.copy(id);
        self.machine(twin).drive = drive;
    }

    pub fn is_up(&self, name: Name) -> bool {
        matches!(self.machines[&name].power, Power::On { .. })
    }

    /// Stops a node at once, or changes when a stopped node restarts.
    pub fn stop(&mut self, name: Name, outage: Duration) {
        let off = Power::OffUntil(self.world.now() + outage.max(POLL_INTERVAL));
        if let Power::On { life, .. } = std::mem::replace(&mut self.machine(name).power, off) {
            life.abort();
        }
        self.world.replicas.lock().remove(&name);
        self.world.signed.lock().remove(&name);
    }

    /// Makes a running node's disk fail after a number of further operations.
    pub fn fail_disk_after(&mut self, name: Name, operations: u64, fault: Fault) {
        if let Some(drive) = self.allow_failure(name) {
            drive.disk.fail_after(operations, fault);
        }
    }

    /// Makes the disk of a replica's consensus log fail after a number of further operations.
    pub fn fail_wal_after(&mut self, name: Name, operations: u64, fault: Fault) {
        if let Some(drive) = self.allow_failure(name) {
            drive.votes.fail_after(operations, fault);
        }
    }

    fn allow_failure(&mut self, name: Name) -> Option<&Drive> {
        let Machine { power: Power::On { may_fail, .. }, drive, .. } = self.machine(name) else {
            return None;
        };
        *may_fail = true;
        Some(drive)
    }

    /// Makes a node run from now on, on a disk that will not fail.
    pub fn revive(&mut self, name: Name) {
        if !matches!(self.machines[&name].power, Power::On { may_fail: false, .. }) {
            self.stop(name, POLL_INTERVAL);
        }
    }

    /// Gives a stopped node an old copy of its disk if there is one and `is_stale`, or else an empty one.
    pub fn lose_disk(&mut self, name: Name, is_stale: bool) {
        let backup = self.machine(name).backup.take_if(|_| is_stale);
        self.world.note(if backup.is_some() { "stale disks" } else { "empty disks" }, name);
        let drive = backup.unwrap_or_else(|| Drive::empty(self.next_drive()));
        if let Name::Replica { ledger, index, .. } = name {
            self.world.invariants.lock().consensus_votes.on_disk_lost((ledger, index));
        }
        self.machine(name).drive = drive;
    }

    /// Keeps a copy of a node's disk as it is now, for [`Self::lose_disk`].
    pub fn back_up(&mut self, name: Name) {
        let id = self.next_drive();
        if let Name::Replica { ledger, .. } = name {
            self.world.invariants.lock().consensus_votes.on_copied(ledger, id);
        }
        self.machine(name).backup = Some(self.machines[&name].drive.copy(id));
    }

    /// Lets time pass.
    pub async fn wait(&mut self, duration: Duration) -> Result<()> {
        let end = self.world.now() + duration;
        while self.world.now() < end {
            self.world.sleep(POLL_INTERVAL).await;
            for name in self.names() {
                self.poll_machines(name)?;
            }
            self.world.verdict()?;
        }
        Ok(())
    }

    /// Waits until `goal` succeeds, and returns its last error if that takes too long.
    pub async fn reach(
        &mut self,
        limit: Duration,
        goal: impl Fn(&Self) -> Result<()>,
    ) -> Result<()> {
        let end = self.world.now() + limit;
        while let Err(objection) = goal(self) {
            if self.world.now() >= end {
                self.world.log_progress();
                return Err(objection.context(format!("after waiting for {limit:?}")));
            }
            self.wait(5 * POLL_INTERVAL).await?;
        }
        Ok(())
    }

    fn poll_machines(&mut self, name: Name) -> Result<()> {
        let world = self.world.clone();
        match &mut self.machine(name).power {
            Power::OffUntil(end) if *end <= world.now() => self.start(name),
            Power::OffUntil(_) => {}
            Power::On { .. } if learns_new_keys(&world, name) => {
                world.note("restarts with new keys", name);
                world.revised.lock().insert(name);
                self.stop(name, POLL_INTERVAL);
            }
            Power::On { life, may_fail } => match life.now_or_never() {
                None => {}
                Some(Ok(Err(failure))) if *may_fail && nodes::is_disk_failure(&failure) => {
                    world.note("crashes inside a write or a sync", name);
                    self.stop(name, world.rng.ms(10..600));
                }
                Some(Ok(Err(failure))) => bail!("{name:?} stopped by itself: {failure:#}"),
                Some(_) => bail!("{name:?} stopped by itself"),
            },
        }
        Ok(())
    }

    fn start(&mut self, name: Name) {
        let (world, drive) = (self.world.clone(), self.machines[&name].drive.clone());
        // Most stops are power losses. In the others only the process dies, and unsynced writes
        // survive.
        let lost_power = world.rng.percent(80);
        for disk in [&drive.disk, &drive.votes] {
            if lost_power { disk.crash(world.rng.within(0..u64::MAX)) } else { disk.restart() }
        }
        if drive.disk.operations() > 0 {
            world.note("restarts", name);
            if self.machines[&name].backup.is_none() {
                self.back_up(name);
            }
        }
        let life = self.context.child("node").spawn(move |it| nodes::live(it, world, name, drive));
        self.machine(name).power = Power::On { life, may_fail: false };
    }

    fn machine(&mut self, name: Name) -> &mut Machine {
        self.machines.get_mut(&name).expect("a story names only machines that it has added")
    }

    fn next_drive(&mut self) -> DriveId {
        self.drives += 1;
        DriveId(self.drives)
    }
}

impl Drop for Cluster {
    /// The replicas hold references to the world, and must be dropped before the runtime.
    fn drop(&mut self) {
        self.world.replicas.lock().clear();
    }
}

/// Whether a running replica now learns that its ledger's keys have been revised. That takes a moment if
/// it has executed the revision, and longer if only another replica has.
fn learns_new_keys(world: &World, name: Name) -> bool {
    if !name.is_replica_of(REVISED_LEDGER) || world.revised.lock().contains(&name) {
        return false;
    }
    let has_executed = |it: &Replica| !it.state().relay_state().genesis().ring.is_empty();
    let replicas = world.replicas.lock();
    replicas.values().any(has_executed)
        && world.rng.percent(if replicas.get(&name).is_some_and(has_executed) { 4 } else { 1 })
}
