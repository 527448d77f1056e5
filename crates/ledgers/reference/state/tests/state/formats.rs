//! The encodings of transactions, events and blocks.

use proptest::prelude::*;
use tidewater_ledger_state::*;
use tidewater_protocol::*;

use crate::network::*;

/// Whether `bytes`, if they decode, are the value's only encoding.
fn is_canonical<T: Decode + Encode>(bytes: &Bytes) -> bool {
    T::from_bytes(bytes.clone()).map_or(true, |value| value.to_bytes() == bytes)
}

#[test]
fn the_bytes_are_those_that_the_specification_shows() {
    let specification: String =
        include_str!("../../../../../../docs/reference/ledger.md").split_whitespace().collect();
    let mut net = Network::new();
    let transaction = net.sign(A, BOB, 7, Action::Send(vec![transfer(B, AccountId(9), 250)]));
    let sent = net.execute(A, transaction.clone());
    let examples = [
        net.keys.genesis.network.to_bytes(),
        transaction.to_bytes(),
        Bytes::copy_from_slice(sent.sent[0].iter().next().unwrap().1),
        sent.events[0].to_bytes(),
        net.deliver_all(A, B).events[0].to_bytes(),
    ];
    let spelled =
        examples.map(|bytes| String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}"))));
    assert!(spelled.iter().all(|example| specification.contains(example)), "{spelled:#?}");
}

#[test]
fn a_block_survives_its_encoding_and_its_digest_covers_every_field() {
    let mut net = Network::new();
    net.send(A, [transfer(B, BOB, 1)]);
    let transaction = net.sign(B, ALICE, 0, Action::Deploy { code: netting::code() });
    let block = Block {
        items: vec![transaction.into(), net.delivery(A, B, 0..1).into()],
        ..Block::default()
    };
    assert_eq!(Block::from_bytes(block.to_bytes()).unwrap(), block);
    let changes: [fn(&mut Block); 8] = [
        |block| block.parent.0[0] = 1,
        |block| block.height.0 = 1,
        |block| block.view = 1,
        |block| block.time_ms = 1,
        |block| block.checkpoint_requested = true,
        |block| block.seed = Some(Digest::default()),
        |block| block.recovery_nonces.push(0),
        |block| block.items.reverse(),
    ];
    for change in changes {
        let mut changed = block.clone();
        change(&mut changed);
        assert_ne!(changed.digest(), block.digest());
        assert_eq!(Block::from_bytes(changed.to_bytes()).unwrap(), changed);
    }
}

proptest! {
    #[test]
    fn no_bytes_panic_a_decoder_or_give_a_value_two_encodings(bytes in prop::collection::vec(prop_oneof![6 => Just(0u8), 3 => 1..5u8, 1 => any::<u8>()], 0..160)) {
        let bytes = Bytes::from(bytes);
        let body = [&[1], &bytes[..]].concat();
        prop_assert!(Body::parse(&body).is_none_or(|it| it.to_bytes() == body));
        let body = [&[2; 25][..], &[0; 8], &bytes[..]].concat();
        if let Some((parsed, stamp)) = Body::parse(&body).zip(Body::stamp(&body)) {
            let mut again = Vec::new();
            parsed.encode_stamped(stamp, &mut again);
            prop_assert_eq!(again, body);
        }
        prop_assert!(is_canonical::<SendRequest>(&bytes) && is_canonical::<LedgerEvent>(&bytes));
        prop_assert!(is_canonical::<Block>(&bytes) && is_canonical::<Receipt>(&bytes));
    }
}

#[test]
fn replicas_that_disagree_on_an_account_or_a_rule_have_different_genesis_blocks() {
    let first_parent = |amend: fn(&mut LedgerConfig)| {
        let mut config = LedgerConfig::new(testing::Testnet::new(4, 2).genesis, A, keys(4));
        amend(&mut config);
        LedgerState::first_parent(&config)
    };
    let usual = first_parent(|_| ());
    assert_eq!(first_parent(|it| it.checkpoint_ms += 1), usual);
    let amendments: [fn(&mut LedgerConfig); 7] = [
        |it| it.keys = keys(5),
        |it| it.opening_balance += 1,
        |it| it.lane_limit += 1,
        |it| it.limits.cap += 1,
        |it| it.limits.budget.fuel_per_s += 1,
        |it| it.state_quota += 1,
        |it| it.snapshots.ms += 1,
    ];
    assert!(amendments.into_iter().all(|amend| first_parent(amend) != usual));
}
