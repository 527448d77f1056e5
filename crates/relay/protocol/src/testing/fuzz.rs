//! The bodies of the fuzz targets, which ordinary tests also run. Each panics if a promise breaks.
//! They play in the network of the golden vectors, whose bytes are the seeds.

use alloc::collections::BTreeSet;
use alloc::format;
use alloc::vec::Vec;

use super::{Outcome, Testnet, submit};
use crate::*;

/// The lane of the golden vectors.
pub const LANE: Lane = Lane { source: LedgerId(0), destination: LedgerId(1) };
/// The size of its reverse lane.
pub const SENT: u64 = 5;
/// The only body that the vectors' corrupt committees ever put in the place of a true one.
pub const FORGED: &[u8] = b"forged";

/// The network of the golden vectors of rules 1.
pub fn network() -> Testnet {
    network_under(Rules::ONE)
}

/// The same network, begun under `rules`.
pub fn network_under(rules: Rules) -> Testnet {
    Testnet::under(rules, 7, 3)
}

/// The true body of a message in the golden vectors.
pub fn body(sequence: u64) -> Bytes {
    format!("message {sequence}").into()
}

/// Every decoder accepts only the bytes that it would write itself.
pub fn decoders(data: &[u8]) {
    fn check<T: Decode + Encode>(bytes: &Bytes) {
        let mut reader = Reader::new(bytes.clone());
        if let Ok(value) = reader.read::<T>() {
            assert_eq!(value.to_bytes(), reader.since(0), "{}", core::any::type_name::<T>());
        }
    }
    macro_rules! check {
        ($bytes:expr, $($decoded:ty),+) => { $(check::<$decoded>($bytes);)+ };
    }
    let bytes = &Bytes::copy_from_slice(data);
    check!(
        bytes,
        Message,
        MessageBatch,
        BatchWithProof,
        RangeProof,
        ConsistencyProof,
        Frontier,
        Checkpoint,
        Vote
    );
    check!(bytes, CommitteeHead, Signers, Step, AppliedChange, Jumped, RecoveryProof, LossProof);
    check!(bytes, Certificate, Committee, Genesis, SignedHeader, Delivery, Handover, MessageProof);
    check!(
        bytes,
        ApprovedProposal,
        CommitteeChange,
        Recovery,
        Adoption,
        Evidence,
        OfflineEvidence,
        Submission,
        EpochState,
        LightClient
    );
    check!(bytes, HistoryProof, Confirmation, JointConfirmation, EvidenceFile, LimitOrder);
    check!(bytes, AddressRecord, LaneOrder);
    check!(bytes, Terms, Revision, Link, KeyProof, KeyRing);
    fn check_bare<T: Versioned>(bytes: &Bytes) {
        let mut reader = Reader::new(bytes.clone());
        if let Ok(value) = reader.any::<T>() {
            assert_eq!(Any(&value).to_bytes(), reader.since(0), "{}", core::any::type_name::<T>());
        }
    }
    check_bare::<Vote>(bytes);
    check_bare::<Certificate>(bytes);
    check_bare::<SignedHeader>(bytes);
}

/// Reads a table of votes, and the list of submissions that follows it.
pub fn decode_with_table(bytes: Bytes) -> Result<Vec<Submission>, DecodeError> {
    let mut reader = Reader::new(bytes);
    let mut table: VoteTableReader = reader.read()?;
    let submissions = reader.list_with(usize::MAX, |it| table.read(it))?;
    reader.finish().map(|()| submissions)
}

/// Submissions that were read with any table keep their bytes under the table that a node makes for them.
pub fn vote_table(data: &[u8]) {
    let Ok(submissions) = decode_with_table(Bytes::copy_from_slice(data)) else { return };
    let mut table = VoteTableWriter::new(&submissions).unwrap_or_default();
    let mut bytes = (&table, submissions.len() as u32).to_bytes().to_vec();
    submissions.iter().for_each(|it| table.write(it, &mut bytes));
    assert_eq!(decode_with_table(bytes.into()).map(|it| it.to_bytes()), Ok(submissions.to_bytes()));
}

/// Only one step leads from a committee to a given head, and no step alters an entry. The input is a step.
pub fn step(genesis: &Genesis, data: &[u8]) {
    let Ok(step) = Reader::new(Bytes::copy_from_slice(data)).read::<Step>() else { return };
    let old = &genesis.committee;
    for current in [old, &old.switched(&genesis.register).expect("a small register")] {
        let Ok(next) = step.apply_lists(&genesis.register, current) else { continue };
        let derived = Step::between(current, &next).expect("a step leads to rules 2 or later");
        assert_eq!(step.apply(&genesis.register, current).is_ok(), derived == step);
        assert_eq!((&derived.seats, &derived.added), (&step.seats, &step.added));
        assert_eq!(genesis.at(&next).register.replaced_ledgers(&genesis.register).count(), 0);
        assert_eq!(genesis.added(&next), step.added);
    }
}

/// A key proof changes the ring only to the terms that it names, which a quorum of the governors of the
/// terms before has signed. The input is a key proof.
pub fn key_proof(genesis: &Genesis, data: &[u8]) {
    let Ok(proof) = Reader::new(Bytes::copy_from_slice(data)).read::<KeyProof>() else { return };
    let Ok(revised) = proof.verify(genesis, Epoch(0), &genesis.committee) else { return };
    let terms = proof.terms().expect("a valid proof has terms");
    assert_eq!((revised.ring.lists().count(), revised.ring.newest(terms.ledger)), (1, Some(terms)));
    assert!(!proof.links.is_empty(), "the founders endorse nothing");
    for (number, revision) in (0..).zip(revised.ring.revisions(terms.ledger)) {
        let earlier = revised.at_revision(terms.ledger, number).terms(terms.ledger);
        assert_eq!(earlier.and_then(|it| revision.verify(genesis.network, &it)), Ok(()));
    }
}

/// A light client fed a series of byte strings applies only certified messages, each once and in
/// order, and an error leaves it as it was. It applies no true message twice, whatever governors sign.
pub fn light_client(genesis: &Genesis, data: &[u8]) {
    let mut reader = Reader::new(Bytes::copy_from_slice(data));
    let mut client = LightClient::new(genesis, LANE);
    let mut applied = BTreeSet::new();
    while let Ok(submission) = reader.read::<Bytes>() {
        let before = client.clone();
        match submit(&mut client, genesis, SENT, submission) {
            Ok(Outcome::Applied(messages)) => {
                assert!(!before.is_frozen());
                let mut messages = messages.into_iter().peekable();
                for sequence in (before.cursor().0..client.cursor().0).map(Sequence) {
                    match messages.next_if(|it| it.id == MessageId { lane: LANE, sequence }) {
                        Some(message) if message.body == FORGED => {}
                        Some(message) => {
                            assert!(message.body == body(sequence.0) && applied.insert(sequence));
                        }
                        None => assert!(
                            applied.contains(&sequence) || before.was_applied(sequence, FORGED)
                        ),
                    }
                }
                assert_eq!(messages.next(), None);
            }
            Ok(Outcome::Accepted) => {
                assert!(client.cursor() <= before.cursor() && client.acknowledged() <= SENT);
            }
            _ => assert_eq!(client, before),
        }
        if let Some(CertifiedPrefix { certificate, head, proof }) = client.last_applied() {
            assert_eq!(*head, client.applied());
            assert_eq!(
                proof.verify(
                    head,
                    certificate.checkpoint.lane(LANE.destination).expect("its row is kept")
                ),
                Ok(())
            );
        }
    }
}

/// No message proof proves a message that was never certified, and whatever evidence verifies
/// names whom its offence allows, and can be found again from its attestations.
pub fn offline(genesis: &Genesis, data: &[u8]) {
    let bytes = Bytes::copy_from_slice(data);
    if let Ok(Ok((message, _))) = MessageProof::from_bytes(bytes.clone()).map(|p| p.verify(genesis))
    {
        assert!(message.body == body(message.id.sequence.0) || message.body == FORGED);
    }
    let Ok(evidence) = OfflineEvidence::from_bytes(bytes) else { return };
    let verdict = evidence.verify(genesis);
    let OfflineEvidence { first, second, conflict, chain, .. } = evidence;
    let found = OfflineEvidence::find(genesis, second, first, &chain, &[]);
    if let Ok(verified) = verdict {
        let named = (!verified.offenders().is_empty(), !verified.replicas().is_empty());
        let expected = match verified.offence() {
            Offence::Equivocation | Offence::GuiltyCommittee => (true, false),
            Offence::Dispute => (false, false),
            Offence::Fork => (false, true),
        };
        assert_eq!(named, expected);
        assert!(found.is_some() || matches!(conflict, ConflictKind::LanesDiverge { .. }));
    }
}
