//! Signs every true checkpoint, five seconds late.

use std::time::Duration;

use futures::StreamExt;

use super::Impostor;

const LATE: Duration = Duration::from_secs(5);

pub async fn attack(impostor: &Impostor) {
    let sign_late = |duty| async move {
        impostor.tally.withheld(1);
        tokio::time::sleep(LATE).await;
        impostor.pulpit.announce([impostor.sign(&duty, duty.truth.clone())]);
    };
    impostor.duties().for_each_concurrent(None, sign_late).await;
}
