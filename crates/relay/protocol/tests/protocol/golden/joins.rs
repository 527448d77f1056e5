//! The cases about ledgers that join and assets that are added, for each file of vectors.

use serde_json::Value;
use tidewater_protocol::testing::fuzz::{LANE, body, network};
use tidewater_protocol::testing::{
    TestSource, Testnet, adding, adoption, certify, certify_by, committee, decide, finalize,
    ledger_info,
};
use tidewater_protocol::*;

use super::Cases;
use crate::fixtures::{TO, changed, send, source};

const NEWCOMER: LedgerId = LedgerId(3);

/// A network whose first change replaces a validator, and whose second admits a ledger and an asset.
struct Joined {
    net: Testnet,
    rotated: Committee,
    admitting: Committee,
    admission: Admission,
}

impl Joined {
    fn new() -> Self {
        let (net, rotated) = (network(), committee(1..8));
        let admitting = adding(&rotated, &[ledger_info(NEWCOMER)], &[franc(NEWCOMER)]);
        let first = net.change(Epoch(0), &net.genesis.committee, &rotated);
        let admission = Admission(vec![first, net.change(Epoch(1), &rotated, &admitting)]);
        Self { net, rotated, admitting, admission }
    }

    /// The newcomer, which has sent two messages.
    fn newcomer(&self) -> TestSource {
        let mut newcomer = self.net.newcomer(NEWCOMER, &self.admission);
        send(&mut newcomer, 2);
        newcomer
    }

    /// The admitting committee, with another replica for the newcomer.
    fn altered(&self) -> Committee {
        let other = ledger_info(LedgerId(9)).first_keys.replicas[0];
        let added =
            changed(self.admitting.entries(), |it| it.ledgers[0].first_keys.replicas[0] = other);
        self.admitting.with_entries(added).unwrap()
    }
}

fn franc(home: LedgerId) -> AssetInfo {
    AssetInfo { name: "CHF".into(), home: Some(home), decimals: 2 }
}

pub fn committee_changes(cases: &mut Cases<impl FnMut(Bytes) -> Result<Value, VerifyError>>) {
    let net = network();
    let current = &net.genesis.committee;
    let add = |ledgers: &[LedgerInfo], assets: &[AssetInfo]| {
        net.change(Epoch(0), current, &adding(current, ledgers, assets))
    };
    let ledger = |edit: fn(&mut LedgerInfo)| add(&[changed(&ledger_info(NEWCOMER), edit)], &[]);
    let asset = |edit: fn(&mut AssetInfo)| add(&[], &[changed(&franc(TO), edit)]);

    let join = add(&[ledger_info(NEWCOMER)], &[franc(NEWCOMER)]);
    cases.valid("a ledger joins with its own asset", &join);
    cases.valid("an asset is added", &asset(|_| ()));
    cases.refused(
        "a newcomer with a taken name",
        "BadName",
        &ledger(|it| it.name = "London".into()),
    );
    cases.refused("a newcomer named by a number", "BadName", &ledger(|it| it.name = "0".into()));
    cases.refused("a name with a slash", "BadName", &ledger(|it| it.name = "london/0".into()));
    cases.refused("a name of 33 bytes", "BadName", &ledger(|it| it.name = "x".repeat(33)));
    cases.refused(
        "a newcomer with one governor",
        "UnsoundLedger",
        &ledger(|it| it.first_keys.governor_quorum = 1),
    );
    cases.refused("an asset with a taken name", "BadName", &asset(|it| it.name = "eur".into()));
    cases.valid("an asset without a home is added", &asset(|it| it.home = None));
    cases.refused(
        "a home that is no ledger",
        "UnsoundAsset",
        &asset(|it| it.home = Some(NEWCOMER)),
    );
    cases.refused("31 decimals", "UnsoundAsset", &asset(|it| it.decimals = 31));
    let unreachable = changed(&join.proposal, |it| {
        it.addresses.replicas[0].pop();
    });
    let unreachable = decide(net.genesis.network, unreachable, current);
    cases.refused("a replica without an address", "BadAddresses", &unreachable);
    let swapped =
        changed(&join, |it| it.proposal.next = NextCommittee::Whole(Joined::new().altered()));
    cases.refused("other keys than the quorum committed to", "BadSignature", &swapped);
    cases.valid("the least max_payload", &ledger(|it| it.max_payload = 64 << 10));
    let (below, above) =
        (ledger(|it| it.max_payload = (64 << 10) - 1), ledger(|it| it.max_payload = (1 << 20) + 1));
    cases.refused("a max_payload below 64 KiB", "UnsoundLedger", &below);
    cases.refused("a max_payload above 1 MiB", "UnsoundLedger", &above);
}

pub fn signed_headers(cases: &mut Cases<impl FnMut(Bytes) -> Result<Value, VerifyError>>) {
    let joined = Joined::new();
    let mut founder = source(&joined.net, 3);
    founder.hand_over(&joined.admitting);
    cases.valid("a header of a later epoch, which lists a newcomer", &finalize(&founder.cut()));
    let unknown = finalize(&joined.newcomer().cut());
    cases.refused("a newcomer's header, from genesis alone", "UnknownLedger", &unknown);
    let few = Testnet::under(Rules::ONE, 7, 2).source(LANE.source).cut();
    cases.refused("fewer lanes than genesis has ledgers", "LaneCount", &finalize(&few));
}

pub fn message_proofs(cases: &mut Cases<impl FnMut(Bytes) -> Result<Value, VerifyError>>) {
    let joined = Joined::new();
    let Joined { net, rotated, admitting, admission } = &joined;
    let prove = |chain: Chain, source: &mut TestSource, to| {
        let checkpoint = source.cut().checkpoint();
        MessageProof { chain, delivery: source.delivery(&checkpoint, to, 0..1) }
    };

    let mut founder = source(net, 1);
    let handovers = vec![founder.hand_over(rotated), founder.hand_over(admitting)];
    founder.send(NEWCOMER, &body(0));
    let welcome = prove(handovers.clone().into(), &mut founder, NEWCOMER);
    cases.valid("a message to a newcomer", &welcome);
    cases.valid(
        "a message from before the join",
        &prove(handovers.clone().into(), &mut founder, TO),
    );
    let mut short = source(net, 1).cut().checkpoint();
    (short.height, short.epoch, short.committee) = (Height(9), Epoch(2), admitting.digest());
    let delivery =
        Delivery { certificate: certify(&short, admitting), batch: founder.batch(TO, 0..1, 1) };
    let short = MessageProof { chain: handovers.clone().into(), delivery };
    cases.refused("a checkpoint that omits the newcomer", "LaneCount", &short);
    for (about, next) in [
        ("a handover that alters an entry", joined.altered()),
        ("a handover that drops an entry", adding(rotated, &[ledger_info(NEWCOMER)], &[])),
    ] {
        let mut forger = founder.clone();
        let chain = [&handovers[..], &[forger.hand_over(&next)]].concat();
        cases.refused(about, "RegisterAltered", &prove(chain.into(), &mut forger, TO));
    }

    let good = prove(admission.clone().into(), &mut joined.newcomer(), TO);
    let with = |edit: &dyn Fn(&mut Vec<CommitteeChange>)| {
        changed(&good, |it| edit(&mut it.chain.admission.0))
    };
    let later = admitting_successor(admitting);
    cases.valid("a message from a newcomer", &good);
    cases.refused("a newcomer without its admission", "UnknownLedger", &with(&Vec::clear));
    cases.refused("an admission that stops short", "UnknownLedger", &with(&|it| drop(it.pop())));
    cases.refused("an admission with a gap", "NotAnAdmission", &with(&|it| drop(it.remove(0))));
    let beyond = with(&|it| it.push(net.change(Epoch(2), admitting, &later)));
    cases.refused("an admission that goes on after the join", "NotAnAdmission", &beyond);
    let outsiders = with(&|it| it[1] = net.change(Epoch(1), &committee(10..17), admitting));
    cases.refused("an admission by outsiders", "WrongCommittee", &outsiders);
    let needless = changed(&welcome, |it| it.chain.admission = admission.clone());
    cases.refused("an admission for a ledger of genesis", "NotAnAdmission", &needless);

    let mut newcomer = joined.newcomer();
    let chain = Chain { handovers: vec![newcomer.hand_over(&later)], ..admission.clone().into() };
    cases.valid("a newcomer's message after its handover", &prove(chain, &mut newcomer, TO));
    let recovered = |committee: &Committee| {
        let mut newcomer = joined.newcomer();
        let chain =
            Chain { recovery: Some(newcomer.recover(committee)), ..admission.clone().into() };
        prove(chain, &mut newcomer, TO)
    };
    cases.valid("a newcomer's message after its recovery", &recovered(&later));
    cases.refused(
        "a recovery that alters an entry",
        "RegisterAltered",
        &recovered(&joined.altered()),
    );
    let shadow = adding(admitting, &[ledger_info(LedgerId(0))], &[]);
    cases.refused("a recovery that repeats a name", "BadName", &recovered(&shadow));
}

/// Other members, with the register of `admitting`.
fn admitting_successor(admitting: &Committee) -> Committee {
    committee(2..9).with_entries(admitting.entries().clone()).unwrap()
}

pub fn evidence(cases: &mut Cases<impl FnMut(Bytes) -> Result<Value, VerifyError>>) {
    let joined = Joined::new();
    let accuse = |first: Attestation, second: Attestation, chain: Chain| OfflineEvidence {
        first,
        second,
        conflict: ConflictKind::SameHeight,
        chain,
        revisions: Vec::new(),
    };
    let admitted = || Chain::from(joined.admission.clone());
    let truth = joined.newcomer().cut();
    let lie = changed(&truth, |it| it.time_ms += 1);
    let signed =
        |it: &Header, signers| certify_by(&it.checkpoint(), &joined.admitting, signers).into();

    let fork = |chain| accuse(finalize(&truth).into(), finalize(&lie).into(), chain);
    assert_eq!(cases.valid("a newcomer's fork", &fork(admitted()))["offence"], "fork");
    cases.refused("a newcomer's fork without its admission", "UnknownLedger", &fork(Chain::EMPTY));
    let twice = accuse(signed(&truth, 0..5), signed(&lie, 2..7), admitted());
    assert_eq!(
        cases.valid("two certificates of a newcomer", &twice)["offence"],
        "guilty-committee"
    );

    // The quorum claims a join that the source never made, and the source shows one that it did.
    let mut founder = source(&joined.net, 1);
    let forged = founder.clone().hand_over(&joined.altered());
    founder.hand_over(&joined.admitting);
    let (first, second) = (forged.attestation(), finalize(&founder.header).into());
    let dispute = accuse(first, second, Chain::EMPTY);
    assert_eq!(cases.valid("a handover with a false register", &dispute)["freezes"], true);
    let ahead = changed(&founder.cut(), |it| it.height = forged.height());
    let dispute = accuse(forged.attestation(), finalize(&ahead).into(), Chain::EMPTY);
    cases.valid("a dispute with a header of a longer register", &dispute);
    let long = changed(&ahead, |it| {
        (it.epoch, it.committee) = (Epoch(0), joined.net.genesis.committee.digest())
    });
    let long = certify(&long.checkpoint(), &joined.net.genesis.committee);
    let long = accuse(long.into(), finalize(&ahead).into(), Chain::EMPTY);
    cases.refused("a certificate that is longer than its register", "LaneCount", &long);
}

/// A light client follows a join, and refuses to see it undone.
pub fn light_client(
    mut story: Cases<impl FnMut(Bytes) -> Result<Value, VerifyError>>,
) -> Vec<Value> {
    let joined = Joined::new();
    let mut founder = source(&joined.net, 2);
    let handover = founder.hand_over(&joined.admitting);
    let checkpoint = founder.cut().checkpoint();
    let delivery = Submission::Delivery(founder.delivery(&checkpoint, TO, 0..2));
    story.refused("a longer checkpoint before the handover", "EpochAhead", &delivery);
    story.valid("the handover that admits a ledger", &Submission::Handover(handover));
    assert_eq!(story.valid("the same delivery", &delivery)["cursor"], 2);
    let altered = Submission::Handover(founder.clone().hand_over(&joined.altered()));
    story.refused("a handover that alters the newcomer's keys", "RegisterAltered", &altered);
    let dropped = Submission::Handover(founder.clone().hand_over(&joined.rotated));
    story.refused("a handover that drops the newcomer", "RegisterAltered", &dropped);
    let adopt = |committee: &Committee| {
        let proof = founder.clone().recover(committee);
        Submission::Adoption(adoption(TO, &proof, founder.resumption(TO, 2, founder.tree(TO))))
    };
    let shadow = adding(&joined.admitting, &[], &[AssetInfo { name: "Eur".into(), ..franc(TO) }]);
    story.refused("a recovery that repeats an asset's name", "BadName", &adopt(&shadow));
    assert_eq!(
        story.valid("a recovery that keeps the register", &adopt(&joined.admitting))["era"],
        1
    );
    story.cases
}
