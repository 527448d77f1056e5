//! A validator's part in changing the committee: the product's core, joined to the simulated network.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use tidewater_aggregator::Reply;
use tidewater_validator::{DurableRotation, Rotation, Signer};

use super::Caller;
use crate::net::{Name, Packet};

pub struct RotationNode {
    caller: Caller,
    core: Rotation,
    last_replies: BTreeMap<Name, Reply>,
}

impl RotationNode {
    pub fn open(caller: Caller, signer: &mut Signer) -> Result<Self> {
        let stored = caller.world.rotation_files.lock().get(&caller.me).cloned();
        let core = Rotation::open(&caller.world.genesis, signer.public_key(), stored)?;
        let mut node = Self { caller, core, last_replies: BTreeMap::new() };
        node.step(signer);
        Ok(node)
    }

    pub fn on_packet(&mut self, from: Name, packet: &Packet, signer: &mut Signer) {
        match (packet, from) {
            (Packet::RotationRequest(request), _) => {
                request.offer.iter().for_each(|offer| _ = self.core.on_offer(offer.clone()));
                let reply = self.step(signer).reply(request.epoch, request.committee);
                self.caller.world.post(
                    self.caller.me,
                    |to| to == from,
                    Packet::RotationReply(reply),
                );
            }
            (Packet::RotationReply(reply), Name::Validator { number, .. }) => {
                _ = self.core.on_reply(
                    &self.caller.world.genesis.committee.members()[usize::from(number)].key,
                    reply.clone(),
                );
                self.last_replies.insert(from, reply.clone());
            }
            _ => {}
        }
    }

    /// Polls the other members while a proposal is undecided.
    pub fn repeat(&mut self, signer: &mut Signer) {
        let (synced, Caller { world, me }) = (self.step(signer), &self.caller);
        let founders = (0..world.genesis.committee.len() as u16).filter(|_| synced.is_deciding());
        for peer in founders.map(|number| Name::Validator { number, twin: false }) {
            let request = synced.request(self.last_replies.get(&peer));
            world.post(*me, |to| to == peer && to != *me, Packet::RotationRequest(request));
        }
    }

    fn step(&mut self, signer: &mut Signer) -> Arc<DurableRotation> {
        let Caller { world, me } = &self.caller;
        self.core.on_chain(signer.chain());
        self.core.advance(world.now(), world.now().as_millis() as u64, &signer.key());
        let synced = self.core.sync(|state| {
            world.rotation_files.lock().insert(*me, state.to_vec().into());
            Ok(())
        });
        let synced = synced.expect("storing in memory cannot fail");
        signer.on_chain(synced.chain());
        synced
    }
}
