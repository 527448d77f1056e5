//! Races honest deliveries with copies that differ in one place. A copy with another body has the
//! true delivery's id, so a replica that remembered it as seen would turn the true one away.

use std::time::Duration;

use tidewater_protocol::{Delivery, MessageBatch, MessageBatchBuilder, ValidatorIndex};

use super::{ByzantineRelayer, opportunities::Opportunities};

const PAUSE: Duration = Duration::from_millis(250);
const TRICKS: [fn(&mut Delivery) -> Option<()>; 6] =
    [alter_a_body, alter_the_proof, add_a_message, renumber, add_a_signer, acknowledge_more];

pub(super) async fn attack(relayer: &ByzantineRelayer) {
    let mut opportunities = Opportunities::watch(relayer, PAUSE);
    for trick in TRICKS.into_iter().cycle() {
        let Some(opportunity) = opportunities.next().await else { return };
        relayer.spawn(|relayer| async move {
            let mut delivery = relayer.prove(&opportunity, opportunity.next.clone()).await?;
            trick(&mut delivery).map(|()| relayer.deliver(delivery))
        });
    }
}

fn alter_a_body(delivery: &mut Delivery) -> Option<()> {
    let run = &mut delivery.batch.messages;
    let mut packed = run.packed().to_vec();
    *packed.last_mut()? ^= 1;
    *run = MessageBatch::from_packed(run.lane(), run.first(), packed.into()).ok()?;
    Some(())
}

fn alter_the_proof(delivery: &mut Delivery) -> Option<()> {
    delivery.batch.proof.left.first_mut()?.0[0] ^= 1;
    Some(())
}

fn add_a_message(delivery: &mut Delivery) -> Option<()> {
    let run = &mut delivery.batch.messages;
    let mut longer = MessageBatchBuilder::new(run.lane(), run.first());
    run.iter().chain(run.iter().last()).for_each(|(_, body)| _ = longer.push(body));
    *run = longer.finish();
    Some(())
}

/// Offers the same messages as the ones after them, to have them paid twice.
fn renumber(delivery: &mut Delivery) -> Option<()> {
    let run = &mut delivery.batch.messages;
    *run = MessageBatch::from_packed(run.lane(), run.end(), run.packed().clone()).ok()?;
    Some(())
}

fn add_a_signer(delivery: &mut Delivery) -> Option<()> {
    let signers = &mut delivery.certificate.signers;
    (0..=u16::MAX).map(ValidatorIndex).any(|seat| signers.insert(seat)).then_some(())
}

/// Would make the destination prune a message of its own that has not been applied.
fn acknowledge_more(delivery: &mut Delivery) -> Option<()> {
    let destination = delivery.lane().destination;
    delivery.certificate.checkpoint.edit_rows(|rows| {
        rows.applied.get_mut(destination.index())?.size += 1;
        Some(())
    })
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{LedgerId, testing::Testnet};

    use super::*;

    #[test]
    fn every_trick_makes_a_valid_delivery_invalid() {
        let (mut source, to) = (Testnet::new(4, 2).source(LedgerId(0)), LedgerId(1));
        (0..9).for_each(|body| _ = source.send(to, &[body]));
        let checkpoint = source.cut().checkpoint();
        let is_valid =
            |it: Delivery| it.certificate.verify(source.committee()).is_ok() && it.prove().is_ok();
        for trick in TRICKS {
            let mut delivery = source.delivery(&checkpoint, to, 3..9);
            assert!(is_valid(delivery.clone()));
            trick(&mut delivery).unwrap();
            assert!(!is_valid(delivery));
        }
    }
}
