//! Signs every true checkpoint, and tells only every other listener.

use futures::StreamExt;
use tidewater_protocol::Encode;

use super::ByzantineValidator;

pub async fn attack(validator: &ByzantineValidator) {
    let mut duties = validator.duties();
    while let Some(duty) = duties.next().await {
        let vote = validator.sign(&duty, duty.truth.clone());
        validator.service.tell(|listener| listener % 2 == 0, vec![vote.to_bytes()]);
    }
}
