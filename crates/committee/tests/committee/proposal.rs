//! A proposal's way from one operator to the next.

use tidewater_committee::*;
use tidewater_proof::*;

use crate::world::*;

#[test]
fn a_proposal_takes_a_quorum_of_members_who_all_approved_the_same_text() {
    let (genesis, folder) = (genesis(4), tempfile::tempdir().unwrap());
    let (sitting, path) = (&genesis.committee, folder.path().join("proposal.toml"));
    Proposal::new(genesis.network, Epoch(0), &committee(1..5)).save(&path).unwrap();
    for number in [2, 0, 0, 1] {
        let mut proposal = Proposal::load(&path).unwrap();
        assert!(proposal.succession(sitting).is_err());
        proposal.approve(sitting, &vote_key(number)).unwrap();
        proposal.save(&path).unwrap();
    }
    let mut proposal = Proposal::load(&path).unwrap();
    assert!(matches!(proposal.approve(sitting, &vote_key(4)), Err(ProposalError::NotAMember)));
    assert!(proposal.check(genesis.network, Epoch(1)).is_err());
    assert_eq!(proposal.succession(sitting).unwrap().next, committee(1..5));
    proposal.members[0].address = "elsewhere:1".into();
    assert!(proposal.succession(sitting).is_err());
}
