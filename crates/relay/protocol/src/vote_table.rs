//! The table of votes: a shorter encoding for the certificates of a bundle or a block (protocol.md,
//! rules 3.5 to 3.7).
//!
//! One Ed25519 vote covers many sources, so their certificates hold the same signatures. The table has
//! each once. It changes no digest and no verdict, since decoding gives the very same submissions.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use crate::{
    Bare, BatchPath, Certificate, CertificateSignature, Checkpoint, Decode, DecodeError, Delivery,
    Digest, Encode, MAX_MEMBERS, Narrow, Reader, Rules, Signature, SignatureGroup, SignerBitmap,
    Submission, ValidatorIndex, Versioned,
};

/// The tag of a submission whose signatures are in the table.
const IN_TABLE: u8 = 251;
const MAX_ENTRIES: usize = 1024;
/// The most signatures that are taken from one table, which bounds the memory of decoding.
const MAX_PICKS: usize = 1 << 17;

/// Signatures of one batch.
type Entry = Vec<(ValidatorIndex, Signature)>;

/// A table for encoding some submissions.
#[derive(Debug, Default)]
pub struct VoteTableWriter {
    /// Each entry, after the digest that its votes sign. They ascend.
    entries: Vec<(Digest, Entry)>,
    /// By the first vote of a group, the digest that it signs. So a batch's root is computed once, and
    /// not from each certificate's path.
    signed: BTreeMap<(ValidatorIndex, Signature), Digest>,
    picks: usize,
}

impl VoteTableWriter {
    /// The table for `submissions`. `None` if no two of their certificates share a batch.
    pub fn new<'a>(submissions: impl IntoIterator<Item = &'a Submission>) -> Option<Self> {
        let (mut batches, mut is_shared) = (BTreeMap::<_, BTreeSet<_>>::new(), false);
        let mut table = Self::default();
        let groups = submissions.into_iter().filter_map(|it| table.signed_groups(it));
        for (digest, group) in groups.flatten() {
            is_shared |= batches.contains_key(&digest);
            // Most groups of one batch hold the very same votes.
            batches.entry(digest).or_default().insert(&group.signatures);
        }
        let entry = |(digest, groups): (_, BTreeSet<&Entry>)| {
            let votes = BTreeSet::from_iter(groups.into_iter().flatten().copied());
            (digest, votes.into_iter().take(MAX_MEMBERS).collect())
        };
        let entries = batches.into_iter().take(MAX_ENTRIES).map(entry);
        is_shared.then(|| Self { entries: entries.collect(), ..table })
    }

    /// Appends `submission`, without its signatures if the table has them all.
    pub fn write(&mut self, submission: &Submission, out: &mut Vec<u8>) {
        if self.write_references(submission, out).is_none() {
            submission.encode(out);
        }
    }

    fn write_references(&mut self, submission: &Submission, out: &mut Vec<u8>) -> Option<()> {
        let (checkpoint, batch) = match submission {
            Submission::Delivery(it) => {
                (it.certificate.checkpoint.narrowed(it.lane().destination), Some(&it.batch))
            }
            _ => (submission.certificate()?.checkpoint.clone(), None),
        };
        let (groups, opening) = (self.signed_groups(submission)?, checkpoint.opening()?);
        let references = groups.iter().map(|(digest, group)| self.reference(digest, group));
        let references: Vec<_> = references.collect::<Option<_>>()?;
        let picks: usize = groups.iter().map(|(_, group)| group.signatures.len()).sum();
        self.picks = Some(self.picks + picks).filter(|it| *it <= MAX_PICKS)?;
        (IN_TABLE, batch.is_none(), Bare(&checkpoint), references, opening).encode(out);
        batch.inspect(|it| it.encode(out));
        Some(())
    }

    /// The path of `group`, its entry's number, and the places of its signatures in that entry.
    fn reference<'a>(
        &self,
        digest: &Digest,
        group: &'a SignatureGroup,
    ) -> Option<(&'a BatchPath, u16, SignerBitmap)> {
        let number = self.entries.binary_search_by_key(digest, |(it, _)| *it).ok()?;
        let entry = &self.entries[number].1;
        let mut picks = SignerBitmap::none(entry.len());
        // One pass finds the votes only if they ascend as the entry does, and only then can it restore them.
        let mut places = entry.iter().enumerate();
        for vote in &group.signatures {
            picks.insert(ValidatorIndex(places.find(|(_, it)| *it == vote)?.0 as u16));
        }
        Some((&group.path, number as u16, picks))
    }

    /// The groups of a delivery or an acknowledgement of rules 2, each after the digest that it signs.
    fn signed_groups<'a>(
        &mut self,
        submission: &'a Submission,
    ) -> Option<Vec<(Digest, &'a SignatureGroup)>> {
        let (Submission::Delivery(Delivery { certificate, .. })
        | Submission::Acknowledgement(certificate)) = submission
        else {
            return None;
        };
        let (Rules::TWO, CertificateSignature::Batch(groups)) =
            (certificate.rules(), &certificate.signature)
        else {
            return None;
        };
        let checkpoint = certificate.checkpoint.digest();
        let with_digest = |group: &'a SignatureGroup| {
            let first = *group.signatures.first()?;
            let known = self.signed.get(&first).copied();
            let digest = known.or_else(|| group.path.signed_digest(&checkpoint).ok())?;
            self.signed.entry(first).or_insert(digest);
            Some((digest, group))
        };
        groups.iter().map(with_digest).collect()
    }
}

impl Encode for VoteTableWriter {
    fn encode(&self, out: &mut Vec<u8>) {
        Vec::from_iter(self.entries.iter().map(|(_, entry)| entry)).encode(out);
    }
}

/// A decoded table, for reading the submissions that follow it.
#[derive(Debug)]
pub struct VoteTableReader {
    entries: Vec<Entry>,
    picks: usize,
}

impl Decode for VoteTableReader {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self { entries: reader.list_with(MAX_ENTRIES, |it| it.list(MAX_MEMBERS))?, picks: 0 })
    }
}

impl VoteTableReader {
    /// Reads one submission.
    pub fn read(&mut self, reader: &mut Reader) -> Result<Submission, DecodeError> {
        if !reader.skip_prefix(&[IN_TABLE]) {
            return reader.read();
        }
        let (is_acknowledgement, checkpoint): (bool, Checkpoint) =
            (reader.read()?, reader.bare(Rules::TWO)?);
        let groups = reader.list_with(MAX_MEMBERS, |it| self.read_group(it))?;
        let checkpoint = checkpoint.with_opening(Some(reader.read()?));
        let certificate = Certificate::from_groups(checkpoint, None, groups)?;
        Ok(match is_acknowledgement {
            true => Submission::Acknowledgement(certificate),
            false => Submission::Delivery(Delivery { certificate, batch: reader.read()? }),
        })
    }

    fn read_group(&mut self, reader: &mut Reader) -> Result<SignatureGroup, DecodeError> {
        let path = BatchPath::decode(Rules::TWO, reader)?;
        let (number, picks): (u16, SignerBitmap) = reader.read()?;
        self.picks += picks.count();
        if self.picks > MAX_PICKS {
            return Err(DecodeError::TooLong { found: self.picks, limit: MAX_PICKS });
        }
        let entry = self
            .entries
            .get(usize::from(number))
            .filter(|it| it.len().div_ceil(8) == picks.0.len());
        let signatures =
            entry.and_then(|entry| picks.iter().map(|it| entry.get(it.index()).copied()).collect());
        Ok(SignatureGroup {
            path,
            signatures: signatures
                .ok_or(DecodeError::Invalid("reference to the table of votes"))?,
        })
    }
}
