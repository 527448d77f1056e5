//! Signs each source's next block before it is final.
//! Replicas show outsiders no proposals, so it signs the block that it expects: the same lanes, one higher.

use futures::StreamExt;
use tidewater_protocol::Header;

use super::ByzantineValidator;

pub async fn attack(validator: &ByzantineValidator) {
    let mut duties = validator.duties();
    while let Some(duty) = duties.next().await {
        let (height, parent) = (duty.header.height.next(), duty.header.digest());
        let unfinal = Header { height, parent, next: None, ..duty.header.clone() }.checkpoint();
        validator.press(|| validator.colluding_keys.certificate(&unfinal, &duty.committee));
        validator.service.announce([validator.sign(&duty, unfinal)]);
        validator.counters.withheld(1);
    }
}
