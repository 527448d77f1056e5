//! Collecting operators' approvals in a proposal file.

use tidewater_protocol::*;
use tidewater_validator::*;

use crate::fixtures::*;

#[test]
fn a_proposal_takes_a_quorum_of_members_who_all_approved_the_same_text() {
    let (genesis, folder) = (genesis(4), tempfile::tempdir().unwrap());
    let (current, path) =
        ((&genesis.committee, &genesis.addresses), folder.path().join("proposal.toml"));
    let members = (1..5).map(|number| member(number, format!("host:{number}"))).collect();
    ProposalFile::new(&genesis, Epoch(0), 1000, members).save(&path).unwrap();
    for number in [2, 0, 0, 1] {
        let mut proposal = ProposalFile::load(&path).unwrap();
        assert!(proposal.approved(&genesis, current).is_err());
        proposal.approve(&genesis, current, &vote_key(number)).unwrap();
        proposal.save(&path).unwrap();
    }
    let mut proposal = ProposalFile::load(&path).unwrap();
    assert!(matches!(
        proposal.approve(&genesis, current, &vote_key(4)),
        Err(ProposalError::NotAMember)
    ));
    assert!(proposal.check(genesis.network, Epoch(1)).is_err());
    assert_eq!(
        proposal.approved(&genesis, current).unwrap().proposal.next.digest(),
        committee(1..5).digest()
    );
    let mut prolonged = proposal.clone();
    prolonged.expires_ms += 1;
    assert!(prolonged.approved(&genesis, current).is_err());
    proposal.members[0].address = "elsewhere:1".into();
    assert!(proposal.approved(&genesis, current).is_err());
}
