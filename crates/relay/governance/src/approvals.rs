//! Counts governors' signatures. They come in files that anybody can write.

use std::collections::BTreeMap;

use tidewater_protocol::{Digest, Signature, VerifyingKey};

/// Those of the `offered` approvals that one of the `governors` has given to `order`, by its index.
pub fn valid_approvals(
    governors: &[VerifyingKey],
    order: Digest,
    offered: impl IntoIterator<Item = (u16, Signature)>,
) -> BTreeMap<u16, Signature> {
    let is_valid = |(index, signature): &(u16, Signature)| {
        let key = governors.get(usize::from(*index));
        key.is_some_and(|key| key.verify_raw(&order.0, signature).is_ok())
    };
    offered.into_iter().filter(is_valid).collect()
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::LedgerId;
    use tidewater_protocol::testing::governor_key;

    use super::*;

    #[test]
    fn only_a_governors_own_signature_of_this_order_counts_and_only_once() {
        let keys = [0, 1, 2].map(|it| governor_key(LedgerId(0), it));
        let [order, other] = [b"a", b"b"].map(|it| Digest::of(it));
        let own = keys[0].sign_digest(&order);
        let offered = [(0, own), (0, own), (1, own), (2, keys[2].sign_digest(&other)), (3, own)];
        let governors = keys.map(|it| it.verifying_key());
        assert_eq!(valid_approvals(&governors, order, offered), [(0, own)].into());
    }
}
