//! Signs the false checkpoint and the true one. Which comes first alternates with the height.

use futures::StreamExt;

use super::Impostor;
use crate::forgery;

pub async fn attack(impostor: &Impostor) {
    let mut duties = impostor.duties();
    while let Some(duty) = duties.next().await {
        let mut both = [forgery::checkpoint(&duty.truth), duty.truth.clone()];
        both.rotate_left(duty.truth.height.0 as usize % 2);
        impostor.pulpit.announce(both.map(|checkpoint| impostor.sign(&duty, checkpoint)));
    }
}
