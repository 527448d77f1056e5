//! Attacks on who must sign, and how many.

use tidewater_protocol::testing::fuzz::LANE;
use tidewater_protocol::testing::{certify, certify_by};
use tidewater_protocol::*;

use super::{NET, Target};
use crate::fixtures::{TO, changed, forge, name};

#[test]
fn wormhole_outsiders_cannot_bring_their_own_committee() {
    let mut target = Target::new();
    let outsiders = NET.committee(100..140);
    let theirs = changed(&target.checkpoint, |c| c.committee = outsiders.digest());
    target.refuses("WrongCommittee", |d| d.certificate = certify(&theirs, &outsiders));
    target.refuses("BadSignature", |d| d.certificate = certify(&target.checkpoint, &outsiders));

    // The attack also fails if a careless caller verifies the certificate against those keys.
    let certificate = certify(&theirs, &outsiders);
    let certified = certificate.verify(&outsiders).unwrap();
    let proven = Delivery { certificate, ..target.honest }.prove().unwrap();
    assert!(matches!(
        target.client.accept_delivery(&proven, &certified),
        Err(VerifyError::WrongCommittee { .. })
    ));
}

#[test]
fn ronin_nothing_less_than_a_quorum_will_do() {
    let target = Target::new();
    let short = certify_by(&target.checkpoint, &NET.genesis.committee, 0..26);
    assert_eq!(
        short.verify(&NET.genesis.committee),
        Err(VerifyError::TooFewSigners { found: 26, needed: 27 })
    );
    target.refuses("TooFewSigners", |d| d.certificate.signers = SignerBitmap::none(40));
    assert_eq!(Committee::new(vec![]), Err(VerifyError::CommitteeSize { found: 0 }));
    assert_eq!(
        Committee::from_bytes((0u32, RegisterEntries::default()).to_bytes()),
        Err(DecodeError::Invalid("committee"))
    );
    assert!((1..=MAX_MEMBERS).all(|n| 2 * quorum(n) - n > faults(n) && 3 * faults(n) < n));
}

#[test]
fn ronin_a_mistaken_genesis_makes_no_quorum_of_zero() {
    let genesis = changed(&NET.genesis, |genesis| {
        testing::edit_register(genesis, |it| it.ledgers[0].first_keys.governor_quorum = 0);
        testing::edit_register(genesis, |it| it.ledgers[0].first_keys.replicas.clear());
    });
    assert_eq!(genesis.check(), Err(VerifyError::UnsoundLedger { ledger: LedgerId(0) }));
    let unsigned = testing::finalize_by(&Target::new().source.header, []);
    assert_eq!(unsigned.verify(&genesis), Err(VerifyError::TooFewSigners { found: 0, needed: 1 }));
    let recovery =
        changed(&NET.recovery(LedgerId(0), Era(1), Epoch(0), &NET.committee(0..4)), |r| {
            r.approvals.truncate(1)
        });
    assert_eq!(recovery.verify(&genesis), Err(VerifyError::TooFewSigners { found: 1, needed: 2 }));
}

#[test]
fn a_valid_certificate_vouches_for_no_other_root_at_its_height() {
    let mut target = Target::new();
    let mut fork = forge(&NET.source(LANE.source), 3);
    let false_checkpoint = fork.cut().checkpoint();
    let certificate = changed(&target.honest.certificate, |c| c.checkpoint = false_checkpoint);
    assert_ne!(certificate.id(), target.honest.certificate.id());

    let certified = target.honest.certificate.verify(&NET.genesis.committee).unwrap();
    let proven = Delivery { certificate, batch: fork.batch(TO, 0..3, 3) }.prove().unwrap();
    assert_eq!(
        target.client.accept_delivery(&proven, &certified),
        Err(VerifyError::WrongCheckpoint)
    );
}

#[test]
fn no_minority_can_change_the_committee() {
    let (genesis, current) = (&NET.genesis, &NET.genesis.committee);
    let decided = NET.change(Epoch(0), current, &NET.committee(1..5));
    assert_eq!(decided.verify(genesis, current).map(drop), Ok(()));
    let error = |change: fn(&mut CommitteeChange)| {
        name(&changed(&decided, change).verify(genesis, current).unwrap_err())
    };
    assert_eq!(error(|it| it.commits.signers.0[0] &= !1), "TooFewSigners");
    assert_eq!(error(|it| it.commits.signers.0.push(1)), "BitmapLength");
    assert_eq!(error(|it| it.attempt = 1), "BadSignature");
    assert_eq!(error(|it| it.proposal.epoch = Epoch(1)), "BadSignature");
    assert_eq!(
        error(|it| it.proposal.next =
            testing::proposal(Epoch(0), &NET.genesis.committee, &NET.committee(2..6)).next),
        "BadSignature"
    );
    assert_eq!(error(|it| it.proposal.addresses.validators[0].endpoint.push('0')), "BadSignature");
    let elsewhere = Genesis { network: NetworkId::default(), ..genesis.clone() };
    assert_eq!(decided.verify(&elsewhere, current), Err(VerifyError::BadSignature));
}

#[test]
fn a_signature_counts_only_for_the_committee_that_its_checkpoint_names() {
    let (checkpoint, outsiders) = (Target::new().checkpoint, NET.committee(100..104));
    let error =
        VerifyError::WrongCommittee { found: checkpoint.committee, expected: outsiders.digest() };
    assert_eq!(testing::vote(&checkpoint, &outsiders, 0).verify(&outsiders), Err(error.clone()));
    assert_eq!(certify(&checkpoint, &outsiders).verify(&outsiders), Err(error));
}
