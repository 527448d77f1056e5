//! Stays connected, so that nobody gives up on it, and never signs.

use futures::StreamExt;

use super::ByzantineValidator;

pub async fn attack(validator: &ByzantineValidator) {
    let mut duties = validator.duties();
    while duties.next().await.is_some() {
        validator.counters.withheld(1);
    }
}
