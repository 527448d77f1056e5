//! `vectors/rules-2/genesis.json` and `vectors/rules-2/committees.json`. Which steps lead from a
//! committee to its successor.

use serde_json::{Value, json};
use tidewater_protocol::testing::{
    Testnet, adding, approve_until, decide, ledger_info, member, proposal, reseating,
};
use tidewater_protocol::*;

use super::{Cases, pin};
use crate::fixtures::changed;

const NEWCOMER: LedgerId = LedgerId(3);

/// The cases of an `Any<CommitteeChange>` that ends an epoch of `current`.
fn changes<'a>(
    net: &'a Testnet,
    current: &'a Committee,
) -> Cases<impl FnMut(Bytes) -> Result<Value, VerifyError> + 'a> {
    Cases::new(|bytes| {
        let mut reader = Reader::new(bytes);
        let change: CommitteeChange = reader.any()?;
        reader.finish()?;
        let next = change.verify(&net.genesis, current)?;
        Ok(
            json!({ "proposal_digest": change.proposal.digest(net.genesis.network), "next": next.digest() }),
        )
    })
}

fn group(about: &str, net: &Testnet, current: &Committee, changes: Vec<Value>) -> Value {
    let (genesis, committee) =
        (hex::encode(net.genesis.to_bytes()), hex::encode(Any(current).to_bytes()));
    json!({ "about": about, "genesis": genesis, "committee": committee, "changes": changes })
}

/// The quorum's decision on the step from `current` to `next`, after `edit`.
fn edited(
    net: &Testnet,
    current: &Committee,
    next: &Committee,
    edit: impl FnOnce(&mut Step, &mut Addresses),
) -> CommitteeChange {
    let (mut step, mut proposed) =
        (Step::between(current, next).unwrap(), proposal(Epoch(0), current, next));
    edit(&mut step, &mut proposed.addresses);
    decide(net.genesis.network, Proposal { next: step.into(), ..proposed }, current)
}

#[test]
fn a_genesis_of_rules_2_keeps_its_bytes() {
    let mut cases = Cases::new(|bytes| {
        let genesis = Genesis::from_bytes(bytes)?;
        genesis.check()?;
        let head = genesis.committee.head().map(|it| hex::encode(it.to_bytes()));
        Ok(
            json!({ "derived_id": genesis.derive_id(), "head": head, "committee_digest": genesis.committee.digest() }),
        )
    });
    let genesis = Testnet::under(Rules::TWO, 7, 3).genesis;
    let (bytes, fields) = (genesis.to_bytes(), serde_json::to_value(&genesis).unwrap());
    assert_eq!(serde_json::from_value::<Genesis>(fields).unwrap(), genesis);
    assert_eq!(genesis.committee.head().unwrap().to_bytes().len(), 102);
    cases.valid("seven validators and three ledgers", &genesis);
    cases.refused_bytes("truncated", "Malformed", &bytes[..bytes.len() - 1]);
    cases.refused("extended", "Malformed", &(&genesis, 0u8));
    cases.refused(
        "too few members",
        "CommitteeTooSmall",
        &changed(&genesis, |it| it.min_committee = 8),
    );
    pin("rules-2/genesis.json", cases.cases.into());
}

#[test]
fn steps_keep_their_bytes_and_verdicts() {
    pin("rules-2/committees.json", json!([members(), entries(), addresses(), switches()]));
}

fn members() -> Value {
    let net = &Testnet::under(Rules::TWO, 7, 3);
    let (current, next) = (&net.genesis.committee, &net.committee([0, 1, 2, 3, 4, 5, 7]));
    let mut cases = changes(net, current);
    let to = |next: &Committee| net.change(Epoch(0), current, next);
    let with = |edit: fn(&mut Step)| edited(net, current, next, |step, _| edit(step));
    let bytes = Any(&to(next)).to_bytes();

    cases.valid("one member is replaced", &Any(&to(next)));
    cases.valid("nothing changes", &Any(&to(current)));
    cases.valid("the members change places", &Any(&to(&net.committee((0..7).rev()))));
    cases.refused_bytes("truncated", "Malformed", &bytes[..bytes.len() - 1]);
    cases.refused("extended", "Malformed", &(Any(&to(next)), 0u8));
    cases.refused("too few members", "CommitteeTooSmall", &Any(&to(&net.committee(0..3))));
    let edits: [(_, _, fn(&mut Step)); 8] = [
        ("a kept seat twice", "Malformed", |it| it.seats[1] = it.seats[0].clone()),
        ("a seat that nobody has", "NoSuchSeat", |it| it.seats[1] = Seat::Kept(ValidatorIndex(7))),
        ("an outgoing member as a new one", "Malformed", |it| {
            it.seats[0] = Seat::New(member(0).into())
        }),
        ("other members than the head's", "WrongCommittee", |it| it.seats.swap(0, 1)),
        ("a wrong size", "WrongCommittee", |it| it.head.size += 1),
        ("a wrong number of ledgers", "WrongCommittee", |it| it.head.ledgers += 1),
        ("a wrong root of revisions", "WrongCommittee", |it| it.head.revisions = Digest::default()),
        ("rules that skip", "WrongRules", |it| it.head.rules = Rules(4)),
    ];
    for (about, error, edit) in edits {
        cases.refused(about, error, &Any(&with(edit)));
    }
    let repeated = edited(net, current, current, |it, _| {
        it.seats = current.indices().map(Seat::Kept).collect()
    });
    cases.refused("seats that repeat the outgoing list", "Malformed", &Any(&repeated));
    let unproved = edited(net, current, next, |step, _| {
        let mut members = next.members().to_vec();
        members[6].possession = member(8).possession;
        step.seats[6] = Seat::New(members[6].clone().into());
        step.head.members = Digest::tagged("tidewater/members/1", &members.to_bytes());
    });
    cases.refused("a new member without possession", "NoPossession", &Any(&unproved));
    cases.refused("rules that fall", "WrongRules", &Any(&to(&testing::committee(0..7))));
    let swapped = changed(&to(next), |it| it.proposal.next = to(current).proposal.next);
    cases.refused("another step than was decided", "BadSignature", &Any(&swapped));
    cases.refused(
        "a valid switch to rules 3",
        "UnsupportedRules",
        &Any(&to(&net.switched(current))),
    );
    group("members", net, current, cases.cases)
}

fn entries() -> Value {
    let net = &Testnet::under(Rules::TWO, 7, 3);
    let current = &net.genesis.committee;
    let mut cases = changes(net, current);
    let join =
        |ledgers: &[LedgerInfo]| net.change(Epoch(0), current, &adding(current, ledgers, &[]));
    let with = |edit: fn(&mut LedgerInfo)| join(&[changed(&ledger_info(NEWCOMER), edit)]);
    let limited = |max_unconfirmed, window_ms| {
        let limits =
            EntryLimits { max_fuel: u32::MAX, max_unconfirmed, window_ms, prompt_acks: true };
        join(&[LedgerInfo { own_limits: Some(limits), ..ledger_info(NEWCOMER) }])
    };

    cases.valid("one ledger joins", &Any(&with(|_| {})));
    cases.valid(
        "122 ledgers join",
        &Any(&join(&Vec::from_iter((3..125).map(LedgerId).map(ledger_info)))),
    );
    cases.valid("a chain of the EVM joins", &Any(&with(|it| it.kind = LedgerKind::Evm)));
    cases.valid("the least max_payload", &Any(&with(|it| it.max_payload = 1024)));
    cases.valid("the least limits", &Any(&limited(1 << 16, 0)));
    cases.valid("the greatest limits", &Any(&limited(1 << 22, 600_000)));
    for (about, change) in [
        ("a max_payload below 1,024", with(|it| it.max_payload = 1023)),
        ("a max_payload above 1 MiB", with(|it| it.max_payload += 1)),
        ("a max_unconfirmed below 2^16", limited((1 << 16) - 1, 0)),
        ("a max_unconfirmed above 2^22", limited((1 << 22) + 1, 0)),
        ("a window of more than ten minutes", limited(1 << 16, 600_001)),
        ("a quorum of one governor", with(|it| it.first_keys.governor_quorum = 1)),
    ] {
        cases.refused(about, "UnsoundLedger", &Any(&change));
    }
    cases.refused("a name that is taken", "BadName", &Any(&with(|it| it.name = "LONDON".into())));
    let next = adding(current, &[ledger_info(NEWCOMER)], &[]);
    let altered = edited(net, current, &next, |it, _| it.added.ledgers[0].max_clock_skew_ms += 1);
    cases.refused("another entry than the head's", "WrongCommittee", &Any(&altered));
    group("entries", net, current, cases.cases)
}

fn addresses() -> Value {
    let net = &Testnet::under(Rules::TWO, 7, 3);
    let current = &adding(&net.genesis.committee, &[ledger_info(NEWCOMER)], &[]);
    let (joined, reseated) =
        (&adding(current, &[ledger_info(LedgerId(4))], &[]), &reseating(current, 1..8));
    let mut cases = changes(net, current);
    let with =
        |next, edit: fn(&mut Addresses)| edited(net, current, next, |_, addresses| edit(addresses));

    cases.valid("a join with only the newcomer's", &Any(&with(joined, |it| it.validators.clear())));
    cases.valid(
        "a join that moves the ledger before",
        &Any(&with(joined, |it| it.replicas.extend_from_within(..))),
    );
    for (about, change) in [
        ("a join without the newcomer's", with(joined, |it| it.replicas.clear())),
        ("a replica too few", with(joined, |it| _ = it.replicas[0].pop())),
        (
            "those of a ledger of genesis",
            with(joined, |it| it.replicas = vec![it.replicas[0].clone(); 3]),
        ),
        ("new members without any", with(reseated, |it| it.validators.clear())),
        ("a member too few", with(joined, |it| _ = it.validators.pop())),
    ] {
        cases.refused(about, "BadAddresses", &Any(&change));
    }
    group("addresses", net, current, cases.cases)
}

fn switches() -> Value {
    let net = &Testnet::under(Rules::ONE, 7, 3);
    let connector = LedgerInfo { kind: LedgerKind::Connector, ..ledger_info(NEWCOMER) };
    let current = &adding(&net.genesis.committee, &[connector], &[]);
    let (mut cases, switched) = (changes(net, current), &net.switched(current));
    let joined = &adding(switched, &[ledger_info(LedgerId(4))], &[]);

    cases.valid("the switch", &Any(&net.change(Epoch(0), current, switched)));
    for (about, change) in [
        ("with other members", net.change(Epoch(0), current, &reseating(switched, 1..8))),
        (
            "with a join",
            edited(net, current, joined, |step, addresses| {
                step.added.ledgers.push(ledger_info(LedgerId(4)));
                *addresses = net.addresses(joined);
            }),
        ),
        ("to rules 3", net.change(Epoch(0), current, &net.switched(switched))),
    ] {
        cases.refused(about, "WrongRules", &Any(&change));
    }
    group("from a committee of rules 1 that has admitted a connector", net, current, cases.cases)
}

#[test]
fn approvals_of_rules_2_keep_their_bytes_and_verdicts() {
    let net = Testnet::under(Rules::TWO, 7, 3);
    let (id, current) = (net.genesis.network, &net.genesis.committee);
    let mut cases = Cases::new(|bytes| {
        let approved = ApprovedProposal::from_bare_bytes(Rules::TWO, bytes)?;
        approved.verify(&net.genesis, current)?;
        Ok(
            json!({ "proposal_digest": approved.proposal.digest(id), "expires_ms": approved.expires_ms }),
        )
    });
    let approve = |next: &Committee| {
        approve_until(1_800_000_000_000, id, proposal(Epoch(0), current, next), current)
    };
    let good = approve(&net.committee(3..7));
    cases.valid("five of seven approve", &Bare(&good));
    cases.refused(
        "a later expiry",
        "BadSignature",
        &Bare(&changed(&good, |it| it.expires_ms += 1)),
    );
    cases.refused(
        "a switch to rules 3",
        "UnsupportedRules",
        &Bare(&approve(&net.switched(current))),
    );
    pin(
        "rules-2/approvals.json",
        json!({ "genesis": hex::encode(net.genesis.to_bytes()), "cases": cases.cases }),
    );
}

#[test]
fn a_proposal_leaves_out_the_addresses_that_stay_and_loses_none() {
    let net = Testnet::under(Rules::TWO, 4, 3);
    let current = adding(&net.genesis.committee, &[3, 4].map(LedgerId).map(ledger_info), &[]);
    let (next, known) =
        (adding(&current, &[ledger_info(LedgerId(5))], &[]), net.addresses(&current));
    let edits: [(fn(&mut Addresses), _); 3] = [
        (|_| {}, (0, 1)),
        (|it| it.replicas[1][0].push('1'), (0, 2)),
        (|it| it.validators[2].endpoint.push('1'), (4, 1)),
    ];
    for (edit, listed) in edits {
        let wanted = changed(&net.addresses(&next), edit);
        let proposal = Proposal::new(Epoch(1), (&current, &known), (&next, wanted.clone()));
        assert_eq!(proposal.check(&net.genesis, &current).as_ref(), Ok(&next));
        assert_eq!(
            (proposal.addresses.validators.len(), proposal.addresses.replicas.len()),
            listed
        );
        assert_eq!(proposal.addresses_after(&known), wanted);
    }
}

#[test]
fn a_handover_among_100_validators_and_128_ledgers_takes_under_a_kilobyte() {
    let net = Testnet::under(Rules::TWO, 100, 127);
    let entry = LedgerInfo { name: "amsterdam".into(), ..ledger_info(LedgerId(127)) };
    let joined = adding(&net.genesis.committee, &[entry], &[]);
    let mut source = net.source(LedgerId(0));
    let sizes = [joined.clone(), reseating(&joined, 1..101)]
        .map(|it| source.hand_over(&it).to_bare_bytes().len());
    assert_eq!(sizes, [744, 977]);
}
