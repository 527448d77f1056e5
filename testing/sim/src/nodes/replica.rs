//! A simulated replica, with its consensus engine and store. The invariants are checked on every
//! message that it sends to its peers.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use commonware_runtime::deterministic::Context;
use commonware_runtime::{Spawner, Supervisor};
use parking_lot::Mutex;
use tidewater_ledger_node::Replica;
use tidewater_ledger_node::hooks::message::{Frame, PeerResponse};
use tidewater_ledger_node::hooks::{Channel, ConsensusWal, Links, Setup};
use tidewater_ledger_rpc::Class;
use tidewater_ledger_state::Block;
use tidewater_ledger_store::Store;
use tidewater_protocol::testing::{replica_key, spare_key};
use tidewater_protocol::{Decode, LedgerId, Submission, VerifyingKey};
use tidewater_server::Reputation;
use tokio::sync::mpsc;

use super::{Caller, replica_streams};
use crate::attack::{ByzantineReplica, Stall};
use crate::invariants::Voter;
use crate::net::{Mailbox, Name, Packet};
use crate::storage::{Drive, DriveId};
use crate::world::{REKEYED, REVISED, World};

pub async fn live(
    context: Context,
    caller: Caller,
    seat @ (ledger, index): (LedgerId, u16),
    drive: Drive,
    mut mailbox: Mailbox,
) -> Result<()> {
    let Caller { world, me } = caller.clone();
    let store = Store::open(Arc::new(drive.disk.clone()), world.setup.store(ledger))?;
    world
        .check_invariants(|invariants| invariants.on_store_opened(me, drive.id, store.committed()));
    let (mut config, is_revised) =
        (world.setup.charter(ledger), world.revised.lock().contains(&me));
    if is_revised {
        config.genesis.ring = REVISED.ring.clone();
    }
    let is_rekeyed = REKEYED.contains(&index);
    let key = if is_revised && is_rekeyed { spare_key(index) } else { replica_key(ledger, index) };
    let wires = PeerLinks {
        key: key.verifying_key(),
        caller: caller.clone(),
        seat,
        drive: drive.id,
        started: world.now(),
        first_vote: OnceLock::new(),
        passengers: Mutex::default(),
        byzantine: world
            .setup
            .byzantine_replicas
            .contains(&seat)
            .then(|| ByzantineReplica::new(&config, &key)),
    };
    let (inlet, inbox) = mpsc::channel(1024);
    let wal = ConsensusWal::with_laps_of(64 << 10, &drive.votes)?;
    if drive.is_first_start.swap(false, Relaxed) {
        wal.record_first_start()?;
    }
    let setup = Setup {
        // Simulated disks have no seals, so each passes for current, as after a rollback of a whole disk.
        has_current_store: true,
        config,
        key,
        store,
        wal,
        links: Arc::new(wires),
        inbox,
        validators: (!world.setup.byzantine_replicas.contains(&seat))
            .then(|| Arc::new(caller.clone()) as _),
        waives_silence: false,
        timings: Box::new(|_, _, _| {}),
    };
    let (replica, failure) = Replica::start(context.child("replica"), setup)?;
    world.replicas.lock().insert(me, replica.clone());

    let receiving = async {
        while let Some((from, packet)) = mailbox.recv().await {
            if let (Packet::Frame(frame), Name::Replica { index, .. }) = (&*packet, from) {
                // A link needs each end to know the other's key.
                if world.revised.lock().contains(&from) != is_revised
                    && (is_rekeyed || REKEYED.contains(&index))
                {
                    continue;
                }
                let decoded = Frame::from_bytes(frame.clone());
                if let (Some(stall), Ok(decoded)) = (stall_of(&world, seat), &decoded)
                    && !stall.hears(seat.1, decoded)
                {
                    continue;
                }
                if let Ok(Frame::Response(_, PeerResponse::Status(it))) = decoded {
                    world
                        .invariants
                        .lock()
                        .consensus_votes
                        .on_shown_own_vote(drive.id, it.your_vote);
                }
                _ = inlet.try_send((index, frame.clone()));
            } else {
                let replica = replica.clone();
                context.child("door").spawn(|_| knock(replica, packet));
            }
        }
    };
    let failure = tokio::select! {
        biased;
        failure = failure => Err(failure.into()),
        () = receiving => Ok(()),
        () = replica_streams::publish(&caller, &replica) => Ok(()),
    };
    world.replicas.lock().remove(&me);
    failure
}

async fn knock(replica: Replica, packet: Arc<Packet>) {
    let has_tip = replica.tip().borrow().is_some();
    match &*packet {
        Packet::Transaction(it) if has_tip => replica.submit_under_any_rules(it.clone()),
        Packet::Submission(it) if has_tip || matches!(it, Submission::Delivery(_)) => {
            replica.relay(it.clone(), &mut Reputation::default()).await;
        }
        Packet::Bundle(it) => _ = replica.relay_bundle(it.clone(), &mut Reputation::Good).await,
        _ => {}
    }
}

fn stall_of(world: &World, seat: (LedgerId, u16)) -> Option<Stall> {
    world.stall.lock().filter(|_| world.setup.byzantine_replicas.contains(&seat))
}

struct PeerLinks {
    caller: Caller,
    seat: (LedgerId, u16),
    key: VerifyingKey,
    drive: DriveId,
    started: Duration,
    first_vote: OnceLock<Duration>,
    /// The messages that wait to be sent with the next urgent one, for each peer.
    passengers: Mutex<BTreeMap<u16, Vec<Bytes>>>,
    byzantine: Option<ByzantineReplica>,
}

impl Links for PeerLinks {
    fn before_proposing(&self, block: &mut Block, _parent_time_ms: u64) {
        stall_of(&self.caller.world, self.seat).inspect(|stall| stall.before_proposing(block));
    }

    fn send(&self, peer: u16, class: Class, mut bytes: Bytes) {
        let Self { caller: Caller { world, me }, seat, drive, .. } = self;
        match (Frame::from_bytes(bytes.clone()), &self.byzantine) {
            (Err(malformed), _) => world.check_invariants(|_| Err(malformed.into())),
            (Ok(frame), Some(byzantine)) => match stall_of(world, *seat) {
                None => bytes = byzantine.alter(world, frame).unwrap_or(bytes),
                Some(stall) if stall.says(&frame) => {}
                Some(_) => return,
            },
            (Ok(Frame::Engine(Channel::Votes, vote)), None) => {
                let waited = *self.first_vote.get_or_init(|| world.now()) - self.started;
                let voter = Voter { seat: *seat, drive: *drive, waited };
                world
                    .check_invariants(|invariants| invariants.consensus_votes.on_vote(voter, vote));
            }
            (Ok(Frame::Signature { height, signature, .. }), None) => {
                world.check_invariants(|invariants| {
                    invariants.consensus_votes.on_header((*seat, self.key), height, signature)
                });
                let replica = world.replicas.lock().get(me).cloned();
                if let Some(header) = replica.and_then(|it| it.store().header(height).ok()?.found())
                {
                    world
                        .check_invariants(|it| it.consensus_votes.on_header_digest(*seat, &header));
                }
                world.invariants.lock().on_header_signed(*drive, height);
            }
            _ => {}
        }
        let twins = [false, true].map(|twin| Name::Replica { ledger: seat.0, index: peer, twin });
        let post = |bytes| world.post(*me, |to| twins.contains(&to), Packet::Frame(bytes));
        let mut passengers = self.passengers.lock();
        let waiting = passengers.entry(peer).or_default();
        match class {
            Class::Bulk => post(bytes),
            // Sometimes a link's writer is already awake, and sends such a message at once.
            Class::Passenger if world.rng.percent(75) => waiting.push(bytes),
            Class::Passenger | Class::Urgent => waiting.drain(..).chain([bytes]).for_each(post),
        }
    }
}
