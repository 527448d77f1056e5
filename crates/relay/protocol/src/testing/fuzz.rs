//! The bodies of the fuzz targets, which ordinary tests also run. Each panics if a promise breaks.
//! They play in the network of the golden vectors, whose bytes are the seeds.

use alloc::collections::BTreeSet;
use alloc::format;

use super::{Outcome, Testnet, submit};
use crate::*;

/// The lane of the golden vectors.
pub const LANE: Lane = Lane { source: LedgerId(0), destination: LedgerId(1) };
/// The size of its reverse lane.
pub const SENT: u64 = 5;
/// The only body that the vectors' corrupt committees ever put in the place of a true one.
pub const FORGED: &[u8] = b"forged";

/// The network of the golden vectors.
pub fn network() -> Testnet {
    Testnet::new(7, 3)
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
            assert_eq!(proof.verify(head, &certificate.checkpoint.outbound[1]), Ok(()));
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
    let OfflineEvidence { first, second, conflict, chain } = evidence;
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
