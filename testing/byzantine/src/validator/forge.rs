//! Signs only false checkpoints, and tries them on ledgers under all the colluding validators' signatures.

use futures::StreamExt;

use super::ByzantineValidator;
use crate::forgery;

pub async fn attack(validator: &ByzantineValidator) {
    let mut duties = validator.duties();
    while let Some(duty) = duties.next().await {
        let lie = forgery::checkpoint(&duty.truth);
        validator.press(|| validator.colluding_keys.certificate(&lie, &duty.committee));
        validator.service.announce([validator.sign(&duty, lie)]);
        validator.counters.withheld(1);
    }
}
