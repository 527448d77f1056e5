//! A guilty committee has given an asset a number that a recovery gives to another.

use tidewater_ledger_state::*;
use tidewater_protocol::testing::{adding, governor_key};
use tidewater_protocol::*;

use crate::network::*;

#[test]
fn a_replaced_assets_balances_and_positions_move_to_its_successor() {
    let mut net = Network::new();
    let asset = |name: &str, home| AssetInfo { name: name.into(), home: Some(home), decimals: 2 };
    let old = net.keys.genesis.register.asset_count();
    let first = adding(&net.keys.genesis.committee, &[], &[asset("CHF", A)]);
    let handovers = [A, B].map(|ledger| {
        let change = net.keys.change(Epoch(0), &net.keys.genesis.committee, &first);
        net.execute(ledger, Submission::CommitteeChange(change));
        Submission::Handover(Handover::certified(
            net.certificate(ledger),
            &net.keys.genesis.committee,
            &first,
        ))
    });
    [B, A].into_iter().zip(handovers).for_each(|(ledger, it)| drop(net.execute(ledger, it)));
    let open = LimitChange::SetCap { asset: AssetId(old as u32), cap: 9 };
    let mut order = LimitOrder::new(Lane { source: A, destination: B }, 0, open);
    (0..2).for_each(|it| order.approve(net.keys.genesis.network, it, &governor_key(B, it)));
    net.execute(B, Submission::LimitOrder(order));
    net.deliver_all(B, A);
    let francs = Payload::Transfer { asset: AssetId(old as u32), amount: 5, reference: "".into() };
    net.send(A, [request(B, ALICE, francs)]);
    net.deliver_all(A, B);

    let mended = adding(&net.keys.committee(4..8), &[], &[asset("CHF", C), asset("CHF-2", A)]);
    for (ledger, other, balance, position) in [(A, B, OPENING - 5, -5), (B, A, 5, 5)] {
        let recovery = net.keys.recovery(ledger, Era(1), Epoch(2), &mended);
        net.execute(ledger, Submission::Recovery { recovery, lost: None });
        net.time_ms += net.keys.genesis.recovery_delay_ms;
        (0..2).for_each(|_| drop(net.execute_block(ledger, true, Vec::new())));
        let state =
            LedgerState::restore(net.of(ledger).config().clone(), net.of(ledger).snapshot());
        let state = state.expect("its own snapshot");
        assert_eq!(state.account(ALICE).unwrap().balances[old..], [0, balance]);
        let assets = &state.host().limits().inbound(other).unwrap().assets()[old..];
        assert_eq!([assets[0].position, assets[1].position], [0, position]);
    }
}

/// A ledger with its own books may hold any amount of such an asset, and no position shows that.
#[test]
fn an_added_asset_without_a_home_opens_empty_and_is_retired_by_a_replacement_though_none_has_moved()
{
    let mut net = Network::new();
    let franc = AssetInfo { name: "CHF".into(), home: None, decimals: 2 };
    let id = AssetId(net.keys.genesis.register.asset_count() as u32);
    let first = adding(&net.keys.genesis.committee, &[], std::slice::from_ref(&franc));
    let change = net.keys.change(Epoch(0), &net.keys.genesis.committee, &first);
    net.execute(A, Submission::CommitteeChange(change));
    net.execute_block(A, true, Vec::new());
    assert_eq!(net.of(A).account(ALICE).unwrap().balances[id.index()], 0);
    assert!(!net.of(A).host().limits().is_retired(id));

    let mended = adding(&net.keys.committee(4..8), &[], &[AssetInfo { decimals: 3, ..franc }]);
    let recovery = net.keys.recovery(A, Era(1), Epoch(2), &mended);
    net.execute(A, Submission::Recovery { recovery, lost: None });
    net.time_ms += net.keys.genesis.recovery_delay_ms;
    (0..2).for_each(|_| drop(net.execute_block(A, true, Vec::new())));
    assert!(net.of(A).host().limits().is_retired(id));
}
