//! Stays connected, so that nobody gives up on it, and never signs.

use futures::StreamExt;

use super::Impostor;

pub async fn attack(impostor: &Impostor) {
    let mut duties = impostor.duties();
    while duties.next().await.is_some() {
        impostor.tally.withheld(1);
    }
}
