//! One ledger's governors seat a committee that is on nobody's chain.

use std::net::TcpListener;
use std::time::Duration;

use tidewater_byzantine::usurpation::{puppet_key, puppets};
use tidewater_protocol::*;

use crate::governors::govern;
use crate::keyholders::Keyholder;
use crate::rig::{Desk, OPENING, SMALL, eventually};
use crate::{THREE_LEDGERS, pay, vote_key};

const HANDOVERS: u64 = 24;

#[test]
fn puppets_are_never_dialled_or_followed_and_their_ledger_is_served_again_when_they_are_gone() {
    let desk = &Desk::new();
    let _up = desk.up(&format!("{THREE_LEDGERS} --recovery-delay 0"));
    let (site, source) = (desk.site(), LedgerId(0));
    let (committee, listener) = (puppets(7).unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let endpoint = listener.local_addr().unwrap().to_string();
    let addresses =
        Addresses((0..7).map(|number| Address { number, endpoint: endpoint.clone() }).collect());
    let attacker = Keyholder::new(desk, committee.clone(), (0..5).map(puppet_key).collect());

    let (era, epoch, approvals) = (Era(1), Epoch(1), Vec::new());
    let mut recovery =
        Recovery { source, era, epoch, committee, addresses: addresses.clone(), approvals };
    for index in 0..2 {
        recovery.approve(
            site.network().id(),
            index,
            &site.faucet().unwrap().governor(source, index),
        );
    }
    eventually(|| {
        attacker.submit(Submission::Recovery { recovery: recovery.clone(), lost: None });
        attacker.progress(0).is_some_and(|it| it.epoch == 1)
    });
    for epoch in (1..=HANDOVERS).map(Epoch) {
        let last = attacker.end_epoch(epoch, &addresses);
        attacker.submit(Submission::Handover(attacker.certify(&last)));
    }
    pay(desk, 0, 1, 1, "");
    pay(desk, 2, 0, 1, "--wait");
    // Longer than anybody waits before it reads a source again.
    std::thread::sleep(Duration::from_secs(3));

    for validator in 0..4 {
        assert_eq!(attacker.progress(validator).unwrap().epoch, 1, "validator/{validator}");
    }
    assert_eq!(desk.run("committee show")["ledgers"][0]["epoch"], 1);
    assert_eq!(desk.attempt("health").1["epoch"], 0);
    assert_eq!(desk.attempt("status 0/1/0").1["waiting"]["cause"], "adoption");
    listener.set_nonblocking(true).unwrap();
    assert!(listener.accept().is_err(), "somebody dialled a puppet");

    desk.run("recovery propose plan.toml");
    govern(desk, "order", 0);
    eventually(|| govern(desk, "adopt", 1)["lanes"][0]["stage"] == "adopted");
    desk.awaits("balance 1/5", "/balances/0", OPENING + 1);
}

#[test]
fn a_relayer_delivers_under_a_recoverys_committee_only_once_its_operator_has_adopted_it() {
    let desk = &Desk::new();
    let _up = desk.up(&format!("{SMALL} --recovery-delay 0"));
    desk.run("committee candidate validator/4");
    desk.run("recovery propose plan.toml --add validator-4.member --remove validator/0");
    desk.run("nodes stop relayer/0");
    desk.run(&format!("recovery trust plan.toml --key {}", [1, 2, 3, 4].map(vote_key).join(" ")));
    let anchor =
        desk.host().folder().join(format!("network-{:.16}.anchor", desk.site().network().id()));
    std::fs::rename(&anchor, desk.path("anchor")).unwrap();
    desk.run("nodes start relayer/0");

    govern(desk, "order", 0);
    eventually(|| govern(desk, "adopt", 1)["lanes"][0]["stage"] == "adopted");
    pay(desk, 0, 1, 1, "");
    desk.awaits("status 0/1/0", "/waiting/cause", "relayer");
    assert_eq!(desk.run("balance 1/5")["balances"][0], OPENING);

    std::fs::rename(desk.path("anchor"), &anchor).unwrap();
    desk.awaits("balance 1/5", "/balances/0", OPENING + 1);
}
