//! The changes of one commit, in the bytes that the log holds.
//!
//! Each change is its [`Space`] in one byte, its key, and its value. A key or a value follows its length
//! in four bytes. A removal has the length `u32::MAX` in place of a value.

use std::iter;

const REMOVAL: u32 = u32::MAX;

/// A set of keys with an LSM tree of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Space {
    /// The rows, by position.
    Rows = 0,
    /// The index whose keys are an address and a position.
    Accounts = 1,
    /// The index whose keys are a reference's hash and a position.
    References = 2,
    /// All other tables.
    Records = 3,
}

impl Space {
    pub(super) const ALL: [Self; 4] = [Self::Rows, Self::Accounts, Self::References, Self::Records];

    pub(super) fn name(self) -> &'static str {
        ["rows", "accounts", "references", "records"][self as usize]
    }
}

/// A key, and its new value unless it is removed.
pub(super) type Change<'a> = (Space, &'a [u8], Option<&'a [u8]>);

/// Changes that take effect together, and in their order. Making them twice has no other result.
#[derive(Default)]
pub struct Batch(Vec<u8>);

impl Batch {
    pub fn insert(&mut self, space: Space, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) {
        self.push((space, key.as_ref(), Some(value.as_ref())));
    }

    pub fn remove(&mut self, space: Space, key: impl AsRef<[u8]>) {
        self.push((space, key.as_ref(), None));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn push(&mut self, (space, key, value): Change<'_>) {
        self.0.push(space as u8);
        for part in [Some(key), value] {
            self.0.extend(part.map_or(REMOVAL, |it| it.len() as u32).to_le_bytes());
            self.0.extend(part.unwrap_or_default());
        }
    }

    pub(super) fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// The batch with these bytes, unless they are none.
    pub(super) fn parse(bytes: Vec<u8>) -> Option<Self> {
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            take_change(&mut rest)?;
        }
        Some(Self(bytes))
    }

    pub(super) fn changes(&self) -> impl Iterator<Item = Change<'_>> {
        let mut rest = &self.0[..];
        iter::from_fn(move || take_change(&mut rest))
    }
}

fn take_change<'a>(rest: &mut &'a [u8]) -> Option<Change<'a>> {
    let space = *Space::ALL.get(usize::from(*rest.split_off_first()?))?;
    let mut take = || match u32::from_le_bytes(rest.split_off(..4)?.try_into().ok()?) {
        REMOVAL => Some(None),
        length => rest.split_off(..length as usize).map(Some),
    };
    Some((space, take()??, take()?))
}
