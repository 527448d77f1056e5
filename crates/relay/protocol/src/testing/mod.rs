//! A small network whose keys are known to all, for tests. The same calls always give the same
//! bytes. It signs whatever it is asked to, true or not, and panics when misused.
//!
//! ```
//! # use tidewater_protocol::{testing::Testnet, *};
//! let net = Testnet::new(4, 2);
//! let mut source = net.source(LedgerId(0));
//! source.send(LedgerId(1), b"hello");
//! let checkpoint = source.cut().checkpoint();
//! let delivery = source.delivery(&checkpoint, LedgerId(1), 0..1);
//!
//! let mut client = LightClient::new(&net.genesis, delivery.lane());
//! let certified = delivery.certificate.verify(client.committee_for(&checkpoint)?)?;
//! let admission = client.accept_delivery(&delivery.prove()?, &certified)?;
//! assert_eq!(admission, RangeStatus::Fresh(Sequence(0)..Sequence(1)));
//! # Ok::<(), VerifyError>(())
//! ```

mod destination;
pub mod fuzz;
mod revisions;
mod source;

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use alloc::{format, vec};
use std::sync::Mutex;

pub use destination::{NOW_MS, Outcome, submit};
pub use revisions::{endorse, finalize_under, revise, secret_of, sign_terms, spare_key};
pub use source::TestSource;

use crate::*;

/// Every test ledger's clock skew.
pub const MAX_CLOCK_SKEW_MS: u64 = 2000;

const REPLICAS: u16 = 4;
const GOVERNORS: u16 = 3;

/// The number of every key that [`member`] has made, since a committee holds no names.
static NUMBERS: Mutex<BTreeMap<PublicKey, u16>> = Mutex::new(BTreeMap::new());

fn number_of(member: &ValidatorInfo) -> u16 {
    NUMBERS.lock().expect("no test panics while it holds the lock")[&member.key]
}

fn seed(name: &str) -> [u8; 32] {
    Digest::tagged("tidewater/testing", name.as_bytes()).0
}

/// The vote key of validator `number`, which need not be a genesis validator.
pub fn vote_key(number: u16) -> VoteKey {
    VoteKey::from_seed(seed(&format!("validator/{number}")))
}

/// The connection key of validator `number`.
pub fn identity_key(number: u16) -> SigningKey {
    SigningKey::from_seed(seed(&format!("identity/{number}")))
}

/// The key of one of a ledger's four replicas.
pub fn replica_key(ledger: LedgerId, index: u16) -> SigningKey {
    SigningKey::from_seed(seed(&format!("ledger/{ledger}/{index}")))
}

/// The key of one of a ledger's three governors, of whom two are needed.
pub fn governor_key(ledger: LedgerId, index: u16) -> SigningKey {
    SigningKey::from_seed(seed(&format!("governor/{ledger}/{index}")))
}

/// The register's entry for `ledger`, which need not be a genesis ledger.
pub fn ledger_info(ledger: LedgerId) -> LedgerInfo {
    LedgerInfo {
        name: LedgerInfo::default_name(ledger),
        kind: LedgerKind::Reference,
        first_keys: LedgerKeys {
            replicas: (0..REPLICAS).map(|i| replica_key(ledger, i).verifying_key()).collect(),
            governors: (0..GOVERNORS).map(|i| governor_key(ledger, i).verifying_key()).collect(),
            governor_quorum: 2,
        },
        max_clock_skew_ms: MAX_CLOCK_SKEW_MS,
        max_payload: 1 << 20,
        own_limits: None,
    }
}

/// Changes the register of `genesis`, but not the network's id.
pub fn edit_register(genesis: &mut Genesis, edit: impl FnOnce(&mut RegisterEntries)) {
    let mut entries = genesis.register.genesis_entries().clone();
    edit(&mut entries);
    if genesis.committee.rules() != Rules::ONE {
        genesis.committee =
            genesis.committee.with_entries(entries.clone()).expect("a small register");
    }
    genesis.register = Register::new(entries);
}

/// Validator `number`.
pub fn member(number: u16) -> ValidatorInfo {
    let member = ValidatorInfo::new(&vote_key(number), identity_key(number).verifying_key());
    NUMBERS.lock().expect("no test panics while it holds the lock").insert(member.key, number);
    member
}

/// Addresses for `committee`, at which nothing listens. Its members are numbered as in [`member`].
/// Under rules 2 no ledger may have joined: see [`Testnet::addresses`].
pub fn addresses(committee: &Committee) -> Addresses {
    addresses_of(committee, committee.head().map_or(&committee.entries().ledgers, |_| &[]))
}

fn addresses_of(committee: &Committee, ledgers: &[LedgerInfo]) -> Addresses {
    let address = |number| Address { number, endpoint: format!("validator-{number}.test:7000") };
    let endpoints = |ledger: &LedgerInfo| {
        (0..ledger.replica_count())
            .map(|index| format!("{}-{index}.test:7000", ledger.name))
            .collect()
    };
    Addresses {
        validators: committee.members().iter().map(number_of).map(address).collect(),
        replicas: ledgers.iter().map(endpoints).collect(),
    }
}

/// The signature over `digest` of the first members that make a quorum.
pub fn quorum_signature(committee: &Committee, digest: &Digest) -> QuorumSignature {
    let signers = committee.indices().take(committee.quorum());
    let signed: Vec<_> =
        signers.map(|signer| (signer, key_in(committee, signer).sign(digest))).collect();
    QuorumSignature::aggregate(committee, signed.iter().map(|(signer, it)| (*signer, it)))
        .expect("a quorum")
}

/// The proposal that `next` succeed `current`, the committee of `epoch`.
pub fn proposal(epoch: Epoch, current: &Committee, next: &Committee) -> Proposal {
    let admitted = Step::between(current, next).map_or(next.entries().clone(), |step| step.added);
    let addresses = addresses_of(next, &admitted.ledgers);
    Proposal::new(epoch, (current, &Addresses::default()), (next, addresses))
}

/// `proposal`, approved for ever by a quorum of `current`.
pub fn approve(network: NetworkId, proposal: Proposal, current: &Committee) -> ApprovedProposal {
    approve_until(u64::MAX, network, proposal, current)
}

/// Like [`approve`], with approvals that expire at `expires_ms`.
pub fn approve_until(
    expires_ms: u64,
    network: NetworkId,
    proposal: Proposal,
    current: &Committee,
) -> ApprovedProposal {
    let digest = ApprovedProposal::approval_digest(proposal.digest(network), expires_ms);
    ApprovedProposal { proposal, expires_ms, approvals: quorum_signature(current, &digest) }
}

/// `proposal`, decided by a quorum of `current`.
pub fn decide(network: NetworkId, proposal: Proposal, current: &Committee) -> CommitteeChange {
    let digest = CommitteeChange::commit_digest(proposal.digest(network), 0);
    CommitteeChange { proposal, attempt: 0, commits: quorum_signature(current, &digest) }
}

/// The committee of the validators with these numbers, under rules 1. [`Testnet::committee`] makes
/// one under a network's own rules.
pub fn committee(numbers: impl IntoIterator<Item = u16>) -> Committee {
    Committee::new(numbers.into_iter().map(member).collect()).expect("distinct numbers")
}

/// `committee`, with the validators with these numbers as its members.
pub fn reseating(committee: &Committee, numbers: impl IntoIterator<Item = u16>) -> Committee {
    committee.with_members(numbers.into_iter().map(member).collect()).expect("distinct numbers")
}

/// `committee`, with these ledgers and assets appended to its register.
pub fn adding(committee: &Committee, ledgers: &[LedgerInfo], assets: &[AssetInfo]) -> Committee {
    let mut added = committee.entries().clone();
    added.ledgers.extend_from_slice(ledgers);
    added.assets.extend_from_slice(assets);
    committee.with_entries(added).expect("a small register")
}

/// The vote key of member `signer`.
pub fn key_in(committee: &Committee, signer: ValidatorIndex) -> VoteKey {
    vote_key(number_of(&committee.members()[signer.index()]))
}

/// The vote of member `signer`.
pub fn vote(checkpoint: &Checkpoint, committee: &Committee, signer: u16) -> Vote {
    Vote::sign(
        checkpoint.clone(),
        ValidatorIndex(signer),
        &key_in(committee, ValidatorIndex(signer)),
    )
}

/// The certificate of the first members that make a quorum.
pub fn certify(checkpoint: &Checkpoint, committee: &Committee) -> Certificate {
    certify_by(checkpoint, committee, 0..committee.quorum() as u16)
}

/// The sum of the votes of `signers`, however few.
pub fn certify_by(
    checkpoint: &Checkpoint,
    committee: &Committee,
    signers: impl IntoIterator<Item = u16>,
) -> Certificate {
    let votes: Vec<_> =
        signers.into_iter().map(|signer| vote(checkpoint, committee, signer)).collect();
    let votes = votes.iter().map(|vote| (vote.signer, &vote.signature));
    Certificate::from_votes(checkpoint.clone(), committee, votes).expect("a member")
}

/// The batch vote of member `signer`, for a batch that holds `others` after `checkpoint`.
pub fn batch_vote(
    checkpoint: &Checkpoint,
    others: &[Checkpoint],
    committee: &Committee,
    signer: u16,
) -> Vote {
    let entries =
        [checkpoint].into_iter().chain(others).map(|it| (it.clone(), ValidatorIndex(signer)));
    Vote::sign_batch(&Vec::from_iter(entries), &key_in(committee, ValidatorIndex(signer)))
        .swap_remove(0)
}

/// The batch votes of `signers`, however few. Each member's batch holds `member % 3` other checkpoints.
pub fn certify_in_batches(
    checkpoint: &Checkpoint,
    committee: &Committee,
    signers: impl IntoIterator<Item = u16>,
) -> Certificate {
    let others = [1, 2].map(|id| Checkpoint { source: LedgerId(100 + id), ..checkpoint.clone() });
    let vote =
        |signer| batch_vote(checkpoint, &others[..usize::from(signer % 3)], committee, signer);
    let votes: Vec<_> = signers.into_iter().map(vote).collect();
    let votes = votes.iter().map(|vote| (vote.signer, &vote.signature));
    Certificate::from_votes(checkpoint.clone(), committee, votes).expect("a member")
}

/// The signed header of the first three replicas.
pub fn finalize(header: &Header) -> SignedHeader {
    finalize_by(header, 0..3)
}

/// The signatures of `replicas`, however few.
pub fn finalize_by(header: &Header, replicas: impl IntoIterator<Item = u16>) -> SignedHeader {
    let sign = |index| (index, header.sign(&replica_key(header.ledger, index)));
    SignedHeader::new(header.clone(), replicas.into_iter().map(sign).collect())
}

/// An adoption that two of the destination's governors approved.
pub fn adoption(destination: LedgerId, proof: &RecoveryProof, resumption: Resumption) -> Adoption {
    let mut adoption = Adoption::new(destination, proof.clone(), resumption);
    (0..2).for_each(|index| adoption.approve(index, &governor_key(destination, index)));
    adoption
}

/// A network of genesis validators numbered from 0.
#[derive(Clone, Debug)]
pub struct Testnet {
    /// Its root of trust.
    pub genesis: Genesis,
}

impl Testnet {
    /// A network of so many validators and ledgers, under the rules that a new network gets.
    /// A committee may shrink to four.
    pub fn new(validators: u16, ledgers: u16) -> Self {
        Self::under(Rules::NEWEST, validators, ledgers)
    }

    /// Like [`new`](Self::new), for a network that begins under `rules`.
    pub fn under(rules: Rules, validators: u16, ledgers: u16) -> Self {
        let assets = AssetInfo::defaults(ledgers);
        let ledgers = (0..ledgers).map(LedgerId).map(ledger_info).collect();
        let committee = committee(0..validators);
        let mut genesis = Genesis {
            anchors: Vec::new(),
            earlier_changes: Vec::new(),
            ring: KeyRing::default(),
            network: NetworkId(Digest(seed("network"))),
            addresses: addresses(&committee),
            committee,
            register: Register::new(RegisterEntries { ledgers, assets }),
            recovery_delay_ms: 24 * 3_600_000,
            min_committee: validators.min(4),
            handover_deadline_ms: 7 * 24 * 3_600_000,
        };
        let committee = genesis.committee_under(rules, &genesis.committee, Default::default());
        genesis.committee = committee.expect("rules that the program has");
        Self { genesis }
    }

    /// The committee of the validators with these numbers, with the rules and register of genesis.
    pub fn committee(&self, numbers: impl IntoIterator<Item = u16>) -> Committee {
        reseating(&self.genesis.committee, numbers)
    }

    /// The committee that a switch makes of `committee`.
    pub fn switched(&self, committee: &Committee) -> Committee {
        committee.switched(&self.genesis.register).expect("a small register")
    }

    /// Like [`addresses`], under any rules.
    pub fn addresses(&self, committee: &Committee) -> Addresses {
        addresses_of(committee, self.genesis.added_ledgers(committee))
    }

    /// The admission that `changes` make, which begin at genesis unless they are of rules 1. They are
    /// not verified.
    pub fn admission(
        &self,
        changes: impl IntoIterator<Item = CommitteeChange>,
    ) -> Admission<AppliedChange> {
        let (genesis, mut admission) = (&self.genesis, Admission::NONE);
        for change in changes {
            let committee = change.proposal.next.resolve(genesis, admission.start(genesis).1);
            let committee = committee.expect("consecutive changes");
            let addresses = change.proposal.addresses_after(admission.addresses(genesis));
            admission.0.push(AppliedChange { change, committee, addresses });
        }
        admission
    }

    /// A ledger at height 0 that has sent nothing.
    pub fn source(&self, ledger: LedgerId) -> TestSource {
        self.newcomer(ledger, &Admission::NONE)
    }

    /// Like [`source`](Self::source), for a ledger that has just joined.
    pub fn newcomer(&self, ledger: LedgerId, admission: &Admission) -> TestSource {
        let admission = self.admission(admission.0.clone());
        let (epoch, committee) = admission.start(&self.genesis);
        let ledgers = self.genesis.lane_count(committee);
        let header = Header {
            network: self.genesis.network,
            ledger,
            height: Height(0),
            parent: Digest::default(),
            time_ms: 0,
            block: Digest::default(),
            entries: TreeHead::empty(),
            era: Era(0),
            epoch,
            committee: committee.digest(),
            next: None,
            outbound: vec![TreeHead::empty(); ledgers],
            applied: vec![TreeHead::empty(); ledgers],
            settled: vec![0; ledgers],
            adopted: vec![Era(0); ledgers],
            is_checkpoint: false,
            form: HeaderForm::first(committee.rules()),
        };
        TestSource {
            applied: header.applied.clone(),
            header,
            committees: vec![((Era(0), epoch), committee.clone())],
            net: self.clone(),
            lanes: vec![Default::default(); ledgers],
        }
    }

    /// The change from `current`, the committee of `epoch`, to `next`.
    pub fn change(&self, epoch: Epoch, current: &Committee, next: &Committee) -> CommitteeChange {
        decide(self.genesis.network, proposal(epoch, current, next), current)
    }

    /// A recovery that two of the source's governors approved.
    pub fn recovery(
        &self,
        source: LedgerId,
        era: Era,
        epoch: Epoch,
        committee: &Committee,
    ) -> Recovery {
        let (addresses, committee) = (self.addresses(committee), committee.clone());
        let mut recovery = Recovery::new(source, era, epoch, committee, addresses);
        (0..2).for_each(|index| {
            recovery.approve(self.genesis.network, index, &governor_key(source, index))
        });
        recovery
    }
}

/// The consent of two of its source's governors that `recovery` abandon the block of `header`.
pub fn abandonment(recovery: &Recovery, header: SignedHeader) -> crate::Abandonment {
    let digest = crate::Abandonment::digest(recovery, None, header.header.network);
    let approve = |index| (index, governor_key(recovery.source, index).sign_digest(&digest));
    crate::Abandonment {
        proof: crate::LossProof::Header(header),
        until_ms: None,
        approvals: (0..2).map(approve).collect(),
    }
}

/// The confirmation, for `source`, of what the `header` of its destination has applied. That must be
/// the lane's head at one of the source's checkpoints.
pub fn confirmation(header: &Header, source: LedgerId) -> Submission {
    Submission::Confirmation(Confirmation {
        lane: Lane { source, destination: header.ledger },
        signed_header: finalize(header),
        head: header.applied[source.index()],
        proof: ConsistencyProof::default(),
    })
}
