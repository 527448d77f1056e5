//! Signs every true checkpoint, and tells only every other listener.

use futures::StreamExt;
use tidewater_protocol::Encode;

use super::Impostor;

pub async fn attack(impostor: &Impostor) {
    let mut duties = impostor.duties();
    while let Some(duty) = duties.next().await {
        let vote = impostor.sign(&duty, duty.truth.clone());
        impostor.pulpit.tell(|listener| listener % 2 == 0, vec![vote.to_bytes()]);
    }
}
