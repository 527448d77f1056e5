//! Signs every true checkpoint, five seconds late.

use std::time::Duration;

use futures::StreamExt;

use super::ByzantineValidator;

const LATE: Duration = Duration::from_secs(5);

pub async fn attack(validator: &ByzantineValidator) {
    let sign_late = |duty| async move {
        validator.counters.withheld(1);
        tokio::time::sleep(LATE).await;
        validator.service.announce([validator.sign(&duty, duty.truth.clone())]);
    };
    validator.duties().for_each_concurrent(None, sign_late).await;
}
