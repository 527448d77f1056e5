//! Blocks that only an earlier release could write. `tidewater upgrade` refuses a store with one that
//! it cannot decode.

use tidewater_ledger_state::*;
use tidewater_protocol::testing::{Testnet, abandonment, finalize};
use tidewater_protocol::*;

use crate::network::*;

/// In the first release, `lost` was a signed header alone.
#[test]
fn a_restores_order_of_the_earlier_layout_can_be_decoded() {
    let net = Network::under(Testnet::under(Rules::ONE, 4, 3), |_| {});
    let recovery = net.keys.recovery(A, Era(1), Epoch(0), &net.keys.genesis.committee);
    let (lost, action) = (finalize(net.of(A).header()), Action::Send(vec![transfer(B, BOB, 1)]));
    let payment =
        Transaction::sign(net.keys.genesis.network, A, ALICE, 0, action, &key(ALICE)).unwrap();
    let present = Submission::Recovery {
        recovery: recovery.clone(),
        lost: Some(abandonment(&recovery, lost.clone())),
    };
    let earlier = Submission::Undecoded {
        rules: Rules::ONE,
        payload: (5u8, &recovery, Some(lost)).to_bytes(),
    };
    assert!(net.would_apply(A, &earlier).is_err());
    for order in [present, earlier.clone()] {
        for payments in 0..2 {
            let items =
                [vec![order.clone().into()], vec![payment.clone().into(); payments]].concat();
            let blocks =
                vec![Block { items, parent: Digest::of(b"parent"), ..Block::default() }; 2];
            assert_eq!(Vec::from_bytes(blocks.to_bytes()), Ok(blocks));
        }
    }
    let new =
        Block { items: vec![earlier.into()], seed: Some(Digest::default()), ..Block::default() };
    assert!(Block::from_bytes(new.to_bytes()).is_err());
}
