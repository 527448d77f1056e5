//! A replica's question to a validator, for its clock and the newest header that it signed.

use futures::future::BoxFuture;
use tidewater_connector::pb;
use tidewater_net::{Contact, NodeName};
use tidewater_protocol::{Encode, LedgerId, faults};
use tidewater_server::Validators;

use super::Caller;
use crate::net::Name;

/// A corrupt validator withholds its confirmation, and tells a time that is a year ahead.
const LIE_MS: u64 = 365 * 86_400_000;

impl Validators for Caller {
    fn latest(
        &self,
        validator: &Contact,
        source: LedgerId,
    ) -> BoxFuture<'static, Option<pb::LatestReply>> {
        let (Self { world, me }, name) = (self.clone(), validator.name.parse());
        Box::pin(async move {
            let Ok(NodeName::Validator(number)) = name else { return None };
            let name = Name::Validator { number, twin: false };
            let draw_delay = |from, to| world.net.lock().draw_delay(&world.rng, from, to);
            let (there, back) = draw_delay(me, name).zip(draw_delay(name, me))?;
            world.sleep(there).await;
            let signed = world.signed.lock().get(&name)?[source.index()].clone();
            // More than f could simply stop every ledger, which no story is about.
            let lies =
                world.setup.byzantine_validators.iter().take(faults(40)).any(|it| *it == number);
            let clock_ms = world.now().as_millis() as u64 + if lies { LIE_MS } else { 0 };
            world.sleep(back).await;
            let signed = signed.map(|it| it.to_bytes());
            Some(pb::LatestReply {
                signed,
                finality: None,
                joined: Vec::new(),
                clock_ms,
                retired: lies,
                memory: pb::Memory::Current.into(),
            })
        })
    }
}
