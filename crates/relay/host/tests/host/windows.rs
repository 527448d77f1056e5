//! A source keeps no more waiting for a connector ledger than that can apply in a few seconds.

use tidewater_host::*;
use tidewater_protocol::*;

use crate::network::*;

/// Each of the two lanes into B may have six seconds of the default budget.
const WINDOW: u64 = 6 * (4 << 20);
/// The cost of one of these notices, and of a large transaction of them.
const NOTICE: u64 = 16 << 10;
const BULK: usize = 64;

/// B is behind a connector.
fn network() -> Network {
    Network::with(|config| {
        let edit = |it: &mut RegisterEntries| it.ledgers[B.index()].kind = LedgerKind::Connector;
        testing::edit_register(&mut config.genesis, edit);
    })
}

fn notices(from: AccountId, to: LedgerId, count: usize) -> Input {
    let text = vec![0; NOTICE as usize - 384].into();
    Input::Send(from, vec![request(to, BOB, Payload::Notice { text }); count])
}

/// Makes a block of A half a second later, and returns how many messages it sent to `to`.
fn offer(net: &mut Network, to: LedgerId, inputs: Vec<Input>) -> u64 {
    let before = net.sent(A, to);
    net.time_ms += 500;
    net.execute_block(A, true, inputs);
    net.sent(A, to) - before
}

#[test]
fn an_outage_leaves_one_window_for_a_connector_ledger_and_an_acknowledgement_opens_it() {
    let mut net = network();
    for to in [B, C] {
        for _ in 0..20 {
            offer(&mut net, to, (0..3).map(|it| notices(AccountId(it), to, BULK)).collect());
        }
    }
    let [limited, free] = [B, C].map(|to| net.sent(A, to) * NOTICE);
    assert!((WINDOW / 2..WINDOW + (1 << 20) + 1).contains(&limited), "{limited}");
    assert!(free > 3 * WINDOW / 2, "{free}");
    assert_eq!(offer(&mut net, B, vec![notices(ALICE, B, BULK)]), 0);

    net.deliver_all(A, B);
    net.execute(A, Submission::Acknowledgement(net.certificate(B)));
    assert_eq!(offer(&mut net, B, vec![notices(ALICE, B, BULK)]), BULK as u64);
}

#[test]
fn a_sponsor_who_outruns_a_connector_ledger_keeps_no_modest_sponsor_out() {
    let mut net = network();
    for _ in 0..60 {
        let mut inputs = Vec::from_iter((0..3).map(|_| notices(ALICE, B, BULK)));
        inputs.push(notices(BOB, B, 1));
        assert_eq!(offer(&mut net, B, inputs) % BULK as u64, 1);
        assert!((net.sent(A, B) - net.cursor(A, B)) * NOTICE <= WINDOW);
        // B applies a quarter of the budget.
        let applied = net.cursor(A, B);
        net.execute(B, net.delivery(A, B, applied..applied + 32));
        net.execute(A, Submission::Acknowledgement(net.certificate(B)));
    }
}
