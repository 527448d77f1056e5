//! A proposal of the next committee, and the checks that make it sound (protocol.md, section 6).

use alloc::vec::Vec;

use crate::{
    Addresses, Bare, Committee, CommitteeHead, DecodeError, Digest, Encode, Epoch, Genesis,
    LedgerId, MAX_ADDED_BYTES, MAX_LEDGERS, MAX_MEMBERS, NetworkId, NextCommittee, Reader,
    Revision, Rules, VerifyError, Versioned, self_describing,
};

/// A proposal that `next` replace the committee of `epoch`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proposal {
    /// The epoch that is to end.
    pub epoch: Epoch,
    /// The digest of that epoch's committee.
    pub current: Digest,
    /// The proposed committee, with any ledgers and assets that it adds.
    pub next: NextCommittee,
    /// The addresses of the members and of the added ledgers' replicas. Under rules 2, those that
    /// stay may be left out (rule 4.7).
    pub addresses: Addresses,
    /// For each revision that the new committee is the first to endorse, all of that ledger's revisions
    /// up to it (rule 5.9). So whoever follows the changes has the keys.
    pub revisions: Vec<Vec<Revision>>,
}

impl Versioned for Proposal {
    fn rules(&self) -> Rules {
        self.next.rules()
    }

    fn encode_bare(&self, out: &mut Vec<u8>) {
        (self.epoch, self.current, Bare(&self.next)).encode(out);
        self.encode_annex(out);
    }

    fn decode_bare(rules: Rules, reader: &mut Reader) -> Result<Self, DecodeError> {
        let (epoch, current) = reader.read()?;
        let (next, addresses): (NextCommittee, _) = (reader.bare(rules)?, reader.read()?);
        let revisions =
            if next.standings().is_empty() { Vec::new() } else { reader.list(MAX_LEDGERS)? };
        Ok(Self { epoch, current, next, addresses, revisions })
    }
}

self_describing!(Proposal);

impl Genesis {
    /// The most members that this network's validators accept in a proposal. Keys are slow to
    /// decode, so whoever reads a proposal from an untrusted peer decodes no more than these.
    pub fn most_members(&self) -> usize {
        (8 * self.committee.len()).clamp(64, MAX_MEMBERS)
    }
}

impl Proposal {
    /// The proposal that `next` follow `current`, the committee of `epoch`. Each comes with all of its
    /// addresses. The caller adds any [`revisions`](Self::revisions).
    pub fn new(
        epoch: Epoch,
        (current, known): (&Committee, &Addresses),
        (next, addresses): (&Committee, Addresses),
    ) -> Self {
        let next = NextCommittee::between(current, next);
        let addresses = match &next {
            NextCommittee::Whole(_) => addresses,
            NextCommittee::Step(step) => known.update_to(addresses, step.seats.is_empty()),
        };
        Self { epoch, current: current.digest(), next, addresses, revisions: Vec::new() }
    }

    /// All addresses of the new committee, given those of the outgoing one.
    pub fn addresses_after(&self, known: &Addresses) -> Addresses {
        match &self.next {
            NextCommittee::Whole(_) => self.addresses.clone(),
            NextCommittee::Step(step) => known.updated(&self.addresses, step.added.ledgers.len()),
        }
    }

    /// The most bytes in a sound proposal of so many members, with its approvals or commit votes.
    /// Every limit on a message that holds a proposal follows from this.
    pub const fn most_bytes(members: usize) -> usize {
        let (member, address) = (256, 8 + crate::addresses::MAX_ADDRESS);
        // Each added replica has a key of 32 bytes among the entries, and an address.
        let added = MAX_ADDED_BYTES + MAX_ADDED_BYTES / 32 * address;
        1024 + members * (member + address) + added
    }

    /// Checks that operators may approve the proposal: it is sound, and every validator and relayer
    /// will decode it. A decision that nobody can read would end all changes.
    pub fn check_approvable(
        &self,
        genesis: &Genesis,
        current: &Committee,
    ) -> Result<(), VerifyError> {
        let found = self.next.size();
        if found > genesis.most_members() {
            return Err(VerifyError::CommitteeSize { found });
        }
        self.check(genesis, current).map(drop)
    }

    /// The digest that identifies the proposal in approvals and votes.
    pub fn digest(&self, network: NetworkId) -> Digest {
        let ended = (network, self.epoch, self.current);
        match &self.next {
            NextCommittee::Whole(next) => {
                let fields = (ended, next.digest(), &self.addresses);
                Digest::tagged("tidewater/proposal/2", &fields.to_bytes())
            }
            NextCommittee::Step(step) => Self::digest_of_step(ended, &step.head, self.annex()),
        }
    }

    /// The digest of a proposal that ends an epoch and its committee by a step to `head`.
    pub fn digest_of_step(
        ended: (NetworkId, Epoch, Digest),
        head: &CommitteeHead,
        annex: Digest,
    ) -> Digest {
        Digest::tagged("tidewater/proposal/3", &(ended, head, annex).to_bytes())
    }

    /// The digest of all that follows the step.
    pub(crate) fn annex(&self) -> Digest {
        let mut annex = Vec::new();
        self.encode_annex(&mut annex);
        Digest::tagged("tidewater/addresses/1", &annex)
    }

    fn encode_annex(&self, out: &mut Vec<u8>) {
        self.addresses.encode(out);
        if !self.next.standings().is_empty() {
            self.revisions.encode(out);
        }
    }

    /// Checks that it has a list of revisions for each one that `next` endorses and `current` does not,
    /// and no other list (rule 5.9).
    fn check_revisions(
        &self,
        genesis: &Genesis,
        current: &Committee,
        next: &Committee,
    ) -> Result<(), VerifyError> {
        let is_new = |ledger: &LedgerId| {
            ![Digest::default(), current.standing(*ledger).revision]
                .contains(&next.standing(*ledger).revision)
        };
        let mut lists = self.revisions.iter();
        for ledger in self.next.standings().iter().map(|(ledger, _)| *ledger).filter(is_new) {
            let listed = lists.next().map(|it| genesis.check_endorsed(next, it)).transpose()?;
            if listed != Some(ledger) {
                return Err(VerifyError::NotEndorsed { ledger });
            }
        }
        lists.next().map_or(Ok(()), |_| Err(DecodeError::Invalid("revisions of a proposal").into()))
    }

    /// Checks that the proposal is sound (section 6): it names `current`, only appends to the
    /// register, and its committee is eligible. Returns that committee.
    pub fn check(&self, genesis: &Genesis, current: &Committee) -> Result<Committee, VerifyError> {
        self.check_current(current)?;
        let next = self.next.verify(genesis, current)?;
        let (mut members, mut ledgers) = (next.len(), genesis.added_ledgers(&next));
        match &self.next {
            // Section 6, "Joining": the longer register is sound.
            NextCommittee::Whole(_) => genesis.at(&next).register.check(Rules::ONE)?,
            NextCommittee::Step(step) => {
                // Rule 4.7: the proposal fits in every message that must carry it.
                let (found, limit) = (self.to_bare_bytes().len(), (512 << 10) + 512 * members);
                if found > limit {
                    return Err(DecodeError::TooLong { found, limit }.into());
                }
                // Rule 4.7: it has the addresses of all that is new, and may leave out the others.
                if step.seats.is_empty() && self.addresses.validators.is_empty() {
                    members = 0;
                }
                let listed = self.addresses.replicas.len().max(step.added.ledgers.len());
                ledgers = &ledgers[ledgers.len().saturating_sub(listed)..];
            }
        }
        self.addresses.check(members, ledgers)?;
        self.check_revisions(genesis, current, &next)?;
        // Rule 1.5: this comes last, so that every program gives an unsound proposal the same verdict.
        next.rules().check_supported().map(|()| next)
    }

    pub(crate) fn check_current(&self, current: &Committee) -> Result<(), VerifyError> {
        let (found, expected) = (self.current, current.digest());
        (found == expected).then_some(()).ok_or(VerifyError::WrongCommittee { found, expected })
    }
}
