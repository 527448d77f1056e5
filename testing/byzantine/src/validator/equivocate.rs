//! Signs the false checkpoint and the true one. Which comes first alternates with the height.

use futures::StreamExt;

use super::ByzantineValidator;
use crate::forgery;

pub async fn attack(validator: &ByzantineValidator) {
    let mut duties = validator.duties();
    while let Some(duty) = duties.next().await {
        let mut both = [forgery::checkpoint(&duty.truth), duty.truth.clone()];
        both.rotate_left(duty.truth.height.0 as usize % 2);
        validator.service.announce(both.map(|checkpoint| validator.sign(&duty, checkpoint)));
    }
}
