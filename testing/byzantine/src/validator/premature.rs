//! Signs each source's next block before it is final.
//! Replicas show outsiders no proposals, so it signs the block that it expects: the same lanes, one higher.

use futures::StreamExt;
use tidewater_protocol::Header;

use super::Impostor;

pub async fn attack(impostor: &Impostor) {
    let mut duties = impostor.duties();
    while let Some(duty) = duties.next().await {
        let (height, parent) = (duty.header.height.next(), duty.header.digest());
        let unfinal = Header { height, parent, next: None, ..duty.header.clone() }.checkpoint();
        impostor.press(|| impostor.conspiracy.certificate(&unfinal, &duty.committee));
        impostor.pulpit.announce([impostor.sign(&duty, unfinal)]);
        impostor.tally.withheld(1);
    }
}
