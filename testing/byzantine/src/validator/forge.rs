//! Signs only false checkpoints, and tries them on ledgers under all the conspirators' signatures.

use futures::StreamExt;

use super::Impostor;
use crate::forgery;

pub async fn attack(impostor: &Impostor) {
    let mut duties = impostor.duties();
    while let Some(duty) = duties.next().await {
        let lie = forgery::checkpoint(&duty.truth);
        impostor.press(|| impostor.conspiracy.certificate(&lie, &duty.committee));
        impostor.pulpit.announce([impostor.sign(&duty, lie)]);
        impostor.tally.withheld(1);
    }
}
