//! A whole replica, engine and store included. The referee overhears what it tells its peers.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use commonware_runtime::deterministic::Context;
use commonware_runtime::{Spawner, Supervisor};
use parking_lot::Mutex;
use tidewater_ledger_node::message::Frame;
use tidewater_ledger_node::{Channel, ConsensusWal, Links, Replica, Setup, Standing};
use tidewater_ledger_rpc::Class;
use tidewater_ledger_store::Store;
use tidewater_protocol::testing::replica_key;
use tidewater_protocol::{Decode, LedgerId, Submission};
use tokio::sync::mpsc;

use super::{Caller, front};
use crate::attack::Traitor;
use crate::drive::{Drive, DriveId};
use crate::net::{Letter, Mailbox, Name};
use crate::referee::Voter;

pub async fn live(
    context: Context,
    caller: Caller,
    seat @ (ledger, index): (LedgerId, u16),
    drive: Drive,
    mut mailbox: Mailbox,
) -> Result<()> {
    let Caller { world, me } = caller.clone();
    let store = Store::open(Arc::new(drive.disk.clone()), world.rules.store(ledger))?;
    world.judge(|referee| referee.on_store_opened(me, drive.id, store.committed()));
    let wires = Wires {
        caller: caller.clone(),
        seat,
        drive: drive.id,
        started: world.now(),
        first_vote: OnceLock::new(),
        passengers: Mutex::default(),
        traitor: world.rules.traitors.contains(&seat).then(|| Traitor::new(ledger, index)),
    };
    let (inlet, inbox) = mpsc::channel(1024);
    let setup = Setup {
        charter: world.rules.charter(ledger),
        key: replica_key(ledger, index),
        store,
        journal: ConsensusWal::with_laps_of(64 << 10, &drive.votes)?,
        links: Arc::new(wires),
        inbox,
        validators: (!world.rules.traitors.contains(&seat)).then(|| Arc::new(caller.clone()) as _),
        timings: Box::new(|_, _, _| {}),
    };
    let (replica, failure) = Replica::start(context.child("replica"), setup)?;
    world.replicas.lock().insert(me, replica.clone());

    let receiving = async {
        while let Some((from, letter)) = mailbox.recv().await {
            if let (Letter::Frame(frame), Name::Replica { index, .. }) = (&*letter, from) {
                _ = inlet.try_send((index, frame.clone()));
            } else {
                let replica = replica.clone();
                context.child("door").spawn(|_| knock(replica, letter));
            }
        }
    };
    let failure = tokio::select! {
        biased;
        failure = failure => Err(failure.into()),
        () = receiving => Ok(()),
        () = front::publish(&caller, &replica) => Ok(()),
    };
    world.replicas.lock().remove(&me);
    failure
}

async fn knock(replica: Replica, letter: Arc<Letter>) {
    let has_tip = replica.tip().borrow().is_some();
    match &*letter {
        Letter::Transaction(it) if has_tip => drop(replica.submit(vec![it.clone()]).await),
        Letter::Submission(it) if has_tip || matches!(it, Submission::Delivery(_)) => {
            replica.relay(it.clone(), &mut Standing::default()).await;
        }
        Letter::Bundle(it) => _ = replica.relay_bundle(it.clone(), &mut Standing::Proven).await,
        _ => {}
    }
}

struct Wires {
    caller: Caller,
    seat: (LedgerId, u16),
    drive: DriveId,
    started: Duration,
    first_vote: OnceLock<Duration>,
    /// What waits for the next urgent frame to each peer.
    passengers: Mutex<BTreeMap<u16, Vec<Bytes>>>,
    traitor: Option<Traitor>,
}

impl Links for Wires {
    fn send(&self, peer: u16, class: Class, mut bytes: Bytes) {
        let Self { caller: Caller { world, me }, seat, drive, .. } = self;
        match (Frame::from_bytes(bytes.clone()), &self.traitor) {
            (Err(malformed), _) => world.judge(|_| Err(malformed.into())),
            (Ok(frame), Some(traitor)) => bytes = traitor.alter(world, frame).unwrap_or(bytes),
            (Ok(Frame::Engine(Channel::Votes, vote)), None) => {
                let waited = *self.first_vote.get_or_init(|| world.now()) - self.started;
                let voter = Voter { seat: *seat, drive: *drive, waited };
                world.judge(|referee| referee.engines.on_vote(voter, vote));
            }
            (Ok(Frame::Signature { height, signature, .. }), None) => {
                world.judge(|referee| referee.engines.on_header(*seat, height, signature));
                world.referee.lock().on_header_signed(*drive, height);
            }
            _ => {}
        }
        let twins = [false, true].map(|twin| Name::Replica { ledger: seat.0, index: peer, twin });
        let post = |bytes| world.post(*me, |to| twins.contains(&to), Letter::Frame(bytes));
        let mut passengers = self.passengers.lock();
        let waiting = passengers.entry(peer).or_default();
        match class {
            Class::Bulk => post(bytes),
            // Now and then a link's writer is awake in any case.
            Class::Passenger if world.dice.percent(75) => waiting.push(bytes),
            Class::Passenger | Class::Urgent => waiting.drain(..).chain([bytes]).for_each(post),
        }
    }
}
