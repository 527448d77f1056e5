//! The audit works positions out for itself, and takes no hold of honest traffic for granted.

use tidewater_lab::audit::{Kind, Promise::*};
use tidewater_proof::{LedgerId, Sequence};
use tidewater_wire::{InitialLimits, Network};

use crate::miniature::Miniature;

/// The same run, judged as if the network file had named other limits than the ledgers enforced.
fn judged_under(change: fn(&mut InitialLimits)) -> Vec<tidewater_lab::audit::Promise> {
    let mut run = Miniature::played();
    let holdings = run.holdings().unwrap();
    let mut description = run.network.description().clone();
    change(&mut description.parameters.limits);
    run.network = Network::new(description).unwrap();
    run.audit(&holdings).violations.iter().map(|violation| violation.promise).collect()
}

#[test]
fn a_credit_beyond_a_cap_or_a_rate_limit_fails_the_run() {
    assert_eq!(judged_under(|_| {}), []);
    assert_eq!(judged_under(|limits| limits.cap = 10), [Limited]);
    assert_eq!(judged_under(|limits| limits.rate = 10), [Limited]);
}

#[test]
fn a_held_honest_transfer_fails_the_run() {
    let broken = Miniature::played().broken(|_, holdings| {
        let ledger = &mut holdings.ledgers[1];
        let inbox = &mut ledger.inboxes[0];
        let place = inbox.messages.iter().position(|it| it.kind == Kind::Transfer && it.to < 20);
        let gist = inbox.messages[place.unwrap()];
        inbox.entries[0].1.held.push(Sequence(place.unwrap() as u64));
        for witness in &mut ledger.witnesses {
            let balances = witness.balances.as_mut().unwrap();
            balances[gist.to as usize * 4 + gist.asset.index()] -= gist.amount;
        }
    });
    assert!(broken.contains(&Intended) && !broken.contains(&Conserved), "{broken:?}");
}

/// Ledger 0 is captured, so holds are allowed and only the balances can show this.
#[test]
fn a_held_transfer_in_a_balance_fails_the_run_unless_a_block_released_it_meanwhile() {
    let mut run = Miniature::played();
    run.circumstances.captured.insert(LedgerId(0));
    for (is_released, due) in [(false, &[Conserved][..]), (true, &[])] {
        let broken = run.broken(|_, holdings| {
            let ledger = &mut holdings.ledgers[1];
            let inbox = &mut ledger.inboxes[0];
            let place =
                inbox.messages.iter().position(|it| it.kind == Kind::Transfer && it.to < 20);
            let sequence = Sequence(place.unwrap() as u64);
            inbox.entries[0].1.held.push(sequence);
            for witness in &mut ledger.witnesses {
                witness.released.extend(is_released.then_some((LedgerId(0), sequence)));
            }
        });
        assert_eq!(broken, due);
    }
}
