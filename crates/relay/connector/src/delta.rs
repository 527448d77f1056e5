//! Delta encoding of a value against an earlier one with the same layout.
//!
//! Headers and checkpoints keep each peer's row at a fixed offset. So the words that differ between two
//! of them are the rows that changed, in the form of any rules.

use bytes::Bytes;
use tidewater_protocol::{DecodeError, canonical};

/// The unit of comparison, in bytes.
const WORD: usize = 8;

/// The words in which some bytes differ from their base.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Delta {
    len: u32,
    /// A bit for each word, lowest first, which is set if the word is in `words`.
    changed: Bytes,
    words: Bytes,
}

canonical!(struct Delta { len, changed, words });

impl Delta {
    /// The delta that makes `target` of `base`.
    pub fn between(base: &[u8], target: &[u8]) -> Self {
        let (mut changed, mut words) = (vec![0; target.len().div_ceil(8 * WORD)], Vec::new());
        let (old, (new, rest)) = (base.as_chunks::<WORD>().0, target.as_chunks::<WORD>());
        let differing = new.iter().enumerate().filter(|(index, it)| old.get(*index) != Some(it));
        let last = Some((new.len(), rest)).filter(|_| !rest.is_empty());
        for (index, word) in differing.map(|(index, it)| (index, &it[..])).chain(last) {
            changed[index / 8] |= 1 << (index % 8);
            words.extend_from_slice(word);
        }
        Self { len: target.len() as u32, changed: changed.into(), words: words.into() }
    }

    /// Rebuilds the target. It is no longer than `base` and this delta together.
    pub fn apply(&self, base: &[u8]) -> Result<Bytes, DecodeError> {
        let (len, invalid) = (self.len as usize, || DecodeError::Invalid("delta"));
        if len > base.len() + self.words.len() {
            return Err(invalid());
        }
        let (mut target, mut words) = (base.to_vec(), self.words.chunks(WORD));
        target.resize(len, 0);
        for (byte, bits) in self.changed.iter().enumerate().filter(|(_, bits)| **bits != 0) {
            for start in
                (0..8).filter(|bit| bits >> bit & 1 == 1).map(|bit| (8 * byte + bit) * WORD)
            {
                let place = target.get_mut(start..len.min(start + WORD)).ok_or_else(invalid)?;
                let word = words.next().filter(|it| it.len() == place.len());
                place.copy_from_slice(word.ok_or_else(invalid)?);
            }
        }
        words.next().map_or(Ok(target.into()), |_| Err(invalid()))
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::Encode;

    use super::*;

    #[test]
    fn a_delta_rebuilds_a_longer_a_shorter_and_an_altered_target() {
        let bytes =
            |len: u8, altered: u8| Vec::from_iter((0..len).map(|it| it + u8::from(it == altered)));
        for (old, new) in (0..80).flat_map(|old| (0..80).map(move |new| (old, new))) {
            let (base, target) = (bytes(old, 200), bytes(new, old / 2));
            assert_eq!(Delta::between(&base, &target).apply(&base).unwrap(), target);
        }
    }

    #[test]
    fn unchanged_bytes_cost_one_bit_in_sixty_four() {
        let (base, mut target) = (vec![7; 6400], vec![7; 6400]);
        target[800..840].fill(0);
        assert_eq!(Delta::between(&base, &target).to_bytes().len(), 12 + 100 + 40);
    }

    #[test]
    fn a_delta_whose_parts_do_not_fit_is_refused_before_it_allocates() {
        let good = Delta::between(&[1; 20], &[2; 20]);
        let bad = [
            Delta { len: u32::MAX, ..good.clone() },
            Delta { len: 19, ..good.clone() },
            Delta { changed: vec![0b1111].into(), ..good.clone() },
            Delta { changed: vec![0b11].into(), ..good.clone() },
            Delta { words: vec![2; 16].into(), ..good },
        ];
        assert!(bad.iter().all(|it| it.apply(&[1; 20]).is_err()));
    }
}
