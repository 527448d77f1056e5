//! The restore check: whether a starting ledger still has every header that was ever certified. No
//! I/O.
//!
//! Replicas that were all restored from a backup, or wiped, agree with each other, so only others
//! can reveal the loss. A certified header has n - f signers, of whom more than f are honest. If they
//! remember it, they report it or a later one, so n - f reports cannot all name headers that the
//! ledger has. The f Byzantine validators cannot stop a ledger, because the n - f honest reports
//! suffice and a signed header cannot be forged.
//!
//! A validator's disk may be old or empty too. So unless n - f confirmations are
//! [current](Memory::Current), the other ledgers are asked as *witnesses*, and a certificate that one
//! has accepted bars a ledger that lacks its header:
//!
//! - If n - f confirming validators have their logs, a silent witness is awaited only briefly. The
//!   logs may be old copies, but no ledger may be able to stop another by its silence.
//! - If the quorum needs a validator that has [lost](Memory::Lost) its log, every witness must answer.
//!
//! A ledger that has left the network needs only f + 1 confirmations if the other members have since
//! left its committee.
//!
//! Validators see only checkpoints, so a ledger also needs a proof from its own copies. Its operator's
//! word may [stand in](Polls::permit_word) for that proof, and a setting for
//! [missing answers](Polls::waives_silence). Neither outweighs a signed header. Only a proven
//! [fork](Polls::is_forked) does, since no ledger can have both branches.

use tidewater_connector::pb::Memory;
use tidewater_protocol::{
    Checkpoint, Digest, Era, Height, LedgerId, LossProof, VerifiedCertificate, VerifiedHeader,
};

/// One of the ledger's headers, as a validator names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HeaderId {
    /// The header's era.
    pub era: Era,
    /// The header's height.
    pub height: Height,
    /// The header's digest.
    pub digest: Digest,
}

impl From<&Checkpoint> for HeaderId {
    fn from(checkpoint: &Checkpoint) -> Self {
        Self { era: checkpoint.era, height: checkpoint.height, digest: checkpoint.block }
    }
}

/// What one validator knows of the ledger.
#[derive(Clone, Debug)]
pub struct Report {
    /// The newest header that the validator says it signed. There is no proof of this.
    pub signed: Option<HeaderId>,
    /// The newest signed header that the validator holds.
    pub finality: Option<VerifiedHeader>,
    /// Whether the validator has left the committee, and so no longer knows what it signed.
    pub retired: bool,
    /// Whether the validator may have signed more than it reports.
    pub memory: Memory,
}

impl Report {
    /// Whether the validator would know of any vote that its key has cast on this ledger. A log without
    /// one may be an empty disk beside a restored marker of the first start.
    fn is_from_own_log(&self) -> bool {
        match self.memory {
            Memory::Current => true,
            Memory::FromDisk => self.signed.is_some(),
            Memory::Lost => false,
        }
    }
}

/// A verified proof that the ledger once made a header final.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Finality {
    /// The signed header.
    Header(VerifiedHeader),
    /// A certificate of the ledger's own committee. More than f Byzantine validators can forge one.
    Certificate(VerifiedCertificate),
}

impl Finality {
    /// The header.
    pub fn id(&self) -> HeaderId {
        match self {
            Self::Header(signed) => (&signed.header().checkpoint()).into(),
            Self::Certificate(certificate) => certificate.checkpoint().into(),
        }
    }

    /// The proof, as it is stored and reported.
    pub fn proof(&self) -> LossProof {
        match self {
            Self::Header(signed) => LossProof::Header(signed.proof().clone()),
            Self::Certificate(it) => LossProof::Certificate(it.certificate().clone()),
        }
    }
}

/// What the other ledgers have said so far.
#[derive(Clone, Debug, Default)]
pub struct Testimony {
    /// The newest proof that each of their replicas holds.
    pub proofs: Vec<Finality>,
    /// The ledgers of which no quorum has answered.
    pub silent: Vec<LedgerId>,
    /// Whether they, and the validators that are missing, have had their time to answer.
    pub is_overdue: bool,
}

/// What the validators' reports say of a replica's data.
#[derive(Clone, Debug, Default)]
pub enum RestoreCheck {
    /// Too few have answered, or too many name headers that the replica lacks.
    #[default]
    Undecided,
    /// The quorum needs validators that have lost their logs, and these ledgers have not answered.
    AwaitsLedgers(Vec<LedgerId>),
    /// The replica has every certified header.
    Current,
    /// The ledger once made this header final, and the replica lacks it.
    Lacks(Finality),
}

/// The reports of one committee's members.
#[derive(Clone, Debug, Default)]
pub struct Poll {
    /// The reports so far.
    pub reports: Vec<Report>,
    /// The committee's quorum.
    pub quorum: usize,
}

/// All that the validators have reported to a starting ledger.
#[derive(Clone, Debug, Default)]
pub struct Polls {
    /// The committee that the ledger has.
    pub own: Poll,
    /// The other ledgers.
    pub witnesses: Testimony,
    /// Whether the operator has said that the committee or a witness is gone for good, or lies. Once
    /// they have had their time to answer, only a signed header then bars the ledger.
    pub waives_silence: bool,
    /// Whether the ledger holds evidence that it has signed two branches in its present era. No header
    /// of that era then bars it, so that it can be recovered. No word counts against such a header.
    pub is_forked: bool,
}

impl Polls {
    /// The signed headers that the validators and the witnesses have shown.
    pub(crate) fn headers(&self) -> impl Iterator<Item = &VerifiedHeader> {
        let witnessed = self.witnesses.proofs.iter().filter_map(|it| match it {
            Finality::Header(signed) => Some(signed),
            Finality::Certificate(_) => None,
        });
        witnessed.chain(self.own.reports.iter().filter_map(|it| it.finality.as_ref()))
    }

    /// Whether the operator's word may stand in for the ledger's own proof that it has every block: the
    /// check passes, and a quorum of validators with their own logs know no later block.
    ///
    /// Witnesses cannot make up for lost logs here. They may have been restored too, and a false word
    /// would then have validators sign against their own forgotten votes.
    pub fn permit_word(&self, era: Era, has: impl Fn(HeaderId) -> bool) -> bool {
        let mut strict = Self { waives_silence: false, is_forked: false, ..self.clone() };
        strict.own.reports.iter_mut().for_each(|it| it.retired |= !it.is_from_own_log());
        matches!(strict.check(era, has), RestoreCheck::Current)
    }

    /// Whether the ledger would go on if no witness were silent. Only then is it a witness for others. One
    /// that knows of a loss, or may yet learn of one, may have accepted more than it holds. If it waited
    /// for its own witnesses too, two ledgers would wait for each other.
    pub fn may_testify(&self, era: Era, has: impl Fn(HeaderId) -> bool) -> bool {
        let mut polls = self.clone();
        polls.witnesses.silent.clear();
        matches!(polls.check(era, has), RestoreCheck::Current)
    }

    /// Checks a replica whose next header will be in `era`, and which `has` certain headers. Headers of
    /// earlier eras are ignored, since they conflict with nothing that it will sign (protocol.md,
    /// section 6).
    pub fn check(&self, era: Era, has: impl Fn(HeaderId) -> bool) -> RestoreCheck {
        let poll = &self.own;
        let lacks = |id: HeaderId| id.era > era || (id.era == era && !self.is_forked && !has(id));
        let newest_lost = |proofs: Vec<Finality>| {
            let lost = proofs.into_iter().filter(|it| lacks(it.id()));
            lost.max_by_key(|it| (it.id().era, it.id().height)).map(RestoreCheck::Lacks)
        };
        let Testimony { proofs, silent, is_overdue } = &self.witnesses;
        // protocol.md, section 4: one signed header proves the loss, whoever reports it.
        if let Some(lost) = newest_lost(self.headers().cloned().map(Finality::Header).collect()) {
            return lost;
        }
        // An unproved report of a missing header only withholds that validator's confirmation.
        let confirming =
            poll.reports.iter().filter(|it| !it.retired && !it.signed.is_some_and(lacks));
        let memories = Vec::from_iter(confirming.map(|it| it.memory));
        let is_quorum = |counts: fn(Memory) -> bool| {
            memories.iter().filter(|it| counts(**it)).count() >= poll.quorum
        };
        if is_quorum(|it| it == Memory::Current) {
            // An honest signer of each true certificate is among them, so one that they all deny is forged.
            RestoreCheck::Current
        } else if self.waives_silence {
            if *is_overdue { RestoreCheck::Current } else { RestoreCheck::Undecided }
        } else if let Some(lost) = newest_lost(proofs.clone()) {
            lost
        } else if is_quorum(|it| it != Memory::Lost) && (silent.is_empty() || *is_overdue) {
            RestoreCheck::Current
        } else if !is_quorum(|_| true) || !is_overdue {
            RestoreCheck::Undecided
        } else if silent.is_empty() {
            // No ledger has acted on a header that this one lacks.
            RestoreCheck::Current
        } else {
            RestoreCheck::AwaitsLedgers(silent.clone())
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::testing::{Testnet, certify, finalize};

    use super::*;

    fn signed(height: u64) -> Report {
        let id = HeaderId { era: Era(0), height: Height(height), digest: Digest::default() };
        Report { signed: Some(id), finality: None, retired: false, memory: Memory::Current }
    }

    fn polls(groups: &[(usize, Report)], witnesses: Testimony) -> Polls {
        let reports = groups.iter().flat_map(|(count, report)| vec![report.clone(); *count]);
        Polls {
            own: Poll { reports: reports.collect(), quorum: 27 },
            witnesses,
            ..Polls::default()
        }
    }

    fn decide(groups: &[(usize, Report)], era: u64, has_up_to: u64) -> RestoreCheck {
        polls(groups, Testimony::default()).check(Era(era), |id| id.height.0 <= has_up_to)
    }

    /// Checks a ledger that has no header, beside 26 current validators and one with this `memory`.
    fn beside_one(memory: Memory, witnesses: Testimony) -> RestoreCheck {
        let groups = [(26, signed(0)), (1, Report { signed: None, memory, ..signed(0) })];
        polls(&groups, witnesses).check(Era(0), |id| id.height.0 == 0)
    }

    fn one_silent(is_overdue: bool) -> Testimony {
        Testimony { proofs: Vec::new(), silent: vec![LedgerId(1)], is_overdue }
    }

    #[test]
    fn an_accepted_certificate_bars_the_start_unless_a_current_quorum_denies_it() {
        let network = Testnet::new(4, 2);
        let (checkpoint, committee) =
            (network.source(LedgerId(0)).cut().checkpoint(), &network.genesis.committee);
        let proof =
            Finality::Certificate(certify(&checkpoint, committee).verify(committee).unwrap());
        let shown = Testimony { proofs: vec![proof], silent: Vec::new(), is_overdue: true };
        for memory in [Memory::Lost, Memory::FromDisk] {
            assert!(matches!(beside_one(memory, shown.clone()), RestoreCheck::Lacks(_)));
        }
        assert!(matches!(beside_one(Memory::Current, shown.clone()), RestoreCheck::Current));
        let wiped = polls(&[(27, Report { memory: Memory::Lost, ..signed(0) })], shown);
        assert!(matches!(wiped.check(Era(1), |_| false), RestoreCheck::Current));
    }

    #[test]
    fn a_validator_that_has_lost_its_log_confirms_only_once_every_other_ledger_has_answered() {
        assert!(matches!(
            beside_one(Memory::Lost, one_silent(true)),
            RestoreCheck::AwaitsLedgers(_)
        ));
        let answered = Testimony { is_overdue: true, ..Testimony::default() };
        assert!(matches!(beside_one(Memory::Lost, answered), RestoreCheck::Current));
    }

    #[test]
    fn a_ledger_that_knows_of_a_loss_or_may_yet_learn_of_one_is_no_witness() {
        let network = Testnet::new(4, 2);
        let header = finalize(&network.source(LedgerId(0)).cut()).verify(&network.genesis).unwrap();
        let testifies = |witnesses| {
            let wiped = [(27, Report { memory: Memory::Lost, ..signed(0) })];
            polls(&wiped, witnesses).may_testify(Era(0), |id| id.height.0 == 0)
        };
        assert_eq!([false, true].map(|it| testifies(one_silent(it))), [false, true]);
        let shown = Testimony { proofs: vec![Finality::Header(header)], ..one_silent(true) };
        assert!(!testifies(shown));
    }

    #[test]
    fn a_silent_ledger_delays_a_quorum_with_logs_only_briefly_and_a_current_one_not_at_all() {
        assert!(matches!(beside_one(Memory::Current, one_silent(false)), RestoreCheck::Current));
        assert!(matches!(beside_one(Memory::FromDisk, one_silent(false)), RestoreCheck::Undecided));
        assert!(matches!(beside_one(Memory::FromDisk, one_silent(true)), RestoreCheck::Current));
    }

    fn overdue() -> Testimony {
        Testimony { is_overdue: true, ..Testimony::default() }
    }

    fn signed_header() -> Report {
        let network = Testnet::new(4, 2);
        let proof = finalize(&network.source(LedgerId(0)).cut()).verify(&network.genesis).unwrap();
        Report { finality: Some(proof), ..signed(0) }
    }

    #[test]
    fn a_word_counts_only_beside_a_quorum_that_has_its_own_logs_and_knows_no_later_block() {
        let permits = |last: Report| {
            let mut polls = polls(&[(26, signed(0)), (1, last)], overdue());
            [false, true].map(|waives_silence| {
                polls.waives_silence = waives_silence;
                polls.permit_word(Era(0), |id| id.height.0 == 0)
            })
        };
        assert_eq!(permits(signed(0)), [true; 2]);
        assert_eq!(permits(Report { memory: Memory::FromDisk, ..signed(0) }), [true; 2]);
        let empty = Report { signed: None, memory: Memory::FromDisk, ..signed(0) };
        for last in
            [signed(1), signed_header(), empty, Report { memory: Memory::Lost, ..signed(0) }]
        {
            assert_eq!(permits(last), [false; 2]);
        }
    }

    #[test]
    fn a_signed_header_refutes_a_word_even_from_a_validator_that_has_lost_its_log() {
        let groups = [(39, signed(0)), (1, Report { memory: Memory::Lost, ..signed_header() })];
        assert!(!polls(&groups, overdue()).permit_word(Era(0), |id| id.height.0 == 0));
    }

    #[test]
    fn a_forked_ledger_passes_over_the_other_branch_but_takes_no_word() {
        let forked = Polls { is_forked: true, ..polls(&[(27, signed_header())], overdue()) };
        assert!(matches!(forked.check(Era(0), |_| false), RestoreCheck::Current));
        assert!(!forked.permit_word(Era(0), |_| false));
    }

    #[test]
    fn waiving_silence_leaves_the_validators_their_time_and_overrides_no_signed_header() {
        let waived = |groups: &[(usize, Report)], witnesses| {
            Polls { waives_silence: true, ..polls(groups, witnesses) }.check(Era(0), |_| false)
        };
        assert!(matches!(waived(&[], one_silent(false)), RestoreCheck::Undecided));
        assert!(matches!(waived(&[], one_silent(true)), RestoreCheck::Current));
        assert!(matches!(waived(&[(1, signed_header())], overdue()), RestoreCheck::Lacks(_)));
    }

    #[test]
    fn thirteen_byzantine_validators_can_neither_stop_a_ledger_nor_hide_a_certified_header() {
        let overstated = decide(&[(27, signed(10)), (13, signed(u64::MAX))], 0, 10);
        assert!(matches!(overstated, RestoreCheck::Current));
        // Of the 27 who certified height 10, 13 deny it. Another 13 never heard of it.
        let understated = decide(&[(14, signed(10)), (26, signed(5))], 0, 9);
        assert!(matches!(understated, RestoreCheck::Undecided));
        let retired = decide(&[(26, signed(5)), (14, Report { retired: true, ..signed(0) })], 0, 9);
        assert!(matches!(retired, RestoreCheck::Undecided));
    }

    #[test]
    fn one_finality_proof_shows_a_loss_until_the_ledger_is_in_a_later_era() {
        let network = Testnet::new(4, 2);
        let proof = finalize(&network.source(LedgerId(0)).cut()).verify(&network.genesis).unwrap();
        let groups = [(39, signed(0)), (1, Report { finality: Some(proof), ..signed(0) })];
        assert!(matches!(decide(&groups, 0, 0), RestoreCheck::Lacks(_)));
        assert!(matches!(decide(&groups, 0, u64::MAX), RestoreCheck::Current));
        assert!(matches!(decide(&groups, 1, 0), RestoreCheck::Current));
    }
}
