//! The canonical encoding of the standard library's types.

use alloc::boxed::Box;
use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::ops::Range;

use bytes::Bytes;

use super::{Decode, DecodeError, Encode, Reader};

const UNLIMITED: usize = u32::MAX as usize;

fn encode_count(count: usize, out: &mut Vec<u8>) {
    u32::try_from(count).expect("no list of ours has 2^32 items").encode(out);
}

fn encode_list(items: impl ExactSizeIterator<Item: Encode>, out: &mut Vec<u8>) {
    encode_count(items.len(), out);
    items.for_each(|item| item.encode(out));
}

macro_rules! integers {
    ($($integer:ty),+) => {$(
        impl Encode for $integer {
            #[inline]
            fn encode(&self, out: &mut Vec<u8>) {
                out.extend_from_slice(&self.to_be_bytes());
            }
        }
        impl Decode for $integer {
            #[inline]
            fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
                reader.read().map(Self::from_be_bytes)
            }
        }
    )+};
}
integers!(u8, u16, u32, u64, u128, i32, i64, i128);

macro_rules! tuples {
    ($(($($item:ident $index:tt),+))+) => {$(
        impl<$($item: Encode),+> Encode for ($($item,)+) {
            fn encode(&self, out: &mut Vec<u8>) {
                $(self.$index.encode(out);)+
            }
        }
        impl<$($item: Decode),+> Decode for ($($item,)+) {
            fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
                Ok(($(reader.read::<$item>()?,)+))
            }
        }
    )+};
}
tuples!((A 0, B 1) (A 0, B 1, C 2) (A 0, B 1, C 2, D 3) (A 0, B 1, C 2, D 3, E 4) (A 0, B 1, C 2, D 3, E 4, F 5));

macro_rules! pointers {
    ($($pointer:ident),+) => {$(
        impl<T: Encode + ?Sized> Encode for $pointer<T> {
            fn encode(&self, out: &mut Vec<u8>) {
                (**self).encode(out);
            }
        }
        impl<T: Decode> Decode for $pointer<T> {
            fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
                reader.read().map(Self::new)
            }
        }
    )+};
}
pointers!(Box, Arc);

macro_rules! lists {
    ($([$($item:ident),+] $list:ty),+) => {$(
        impl<$($item: Encode),+> Encode for $list {
            fn encode(&self, out: &mut Vec<u8>) {
                encode_list(self.iter(), out);
            }
        }
    )+};
}
lists!([T] [T], [T] Vec<T>, [T] VecDeque<T>, [T] BTreeSet<T>, [K, V] BTreeMap<K, V>);

impl<T: Encode + ?Sized> Encode for &T {
    fn encode(&self, out: &mut Vec<u8>) {
        (**self).encode(out);
    }
}

impl<const N: usize> Encode for [u8; N] {
    #[inline]
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self);
    }
}

impl<const N: usize> Decode for [u8; N] {
    #[inline]
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        reader.slice(N)?.try_into().map_err(|_| DecodeError::Truncated)
    }
}

impl Encode for bool {
    fn encode(&self, out: &mut Vec<u8>) {
        out.push(u8::from(*self));
    }
}

impl Decode for bool {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        match reader.read()? {
            0 => Ok(false),
            1 => Ok(true),
            tag => Err(DecodeError::UnknownTag(tag)),
        }
    }
}

impl<T: Encode> Encode for Option<T> {
    fn encode(&self, out: &mut Vec<u8>) {
        self.is_some().encode(out);
        self.iter().for_each(|value| value.encode(out));
    }
}

impl<T: Decode> Decode for Option<T> {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        reader.read::<bool>()?.then(|| reader.read()).transpose()
    }
}

impl<T: Encode> Encode for Range<T> {
    fn encode(&self, out: &mut Vec<u8>) {
        (&self.start, &self.end).encode(out);
    }
}

impl<T: Decode> Decode for Range<T> {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(reader.read()?..reader.read()?)
    }
}

impl<T: Decode> Decode for Vec<T> {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        reader.list(UNLIMITED)
    }
}

impl<T: Decode> Decode for VecDeque<T> {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        reader.list(UNLIMITED).map(Self::from)
    }
}

impl<T: Decode + Ord> Decode for BTreeSet<T> {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let items: Vec<T> = reader.read()?;
        let ascending = items.is_sorted_by(|a, b| a < b);
        ascending.then(|| Self::from_iter(items)).ok_or(DecodeError::Invalid("order of a set"))
    }
}

impl<K: Decode + Ord, V: Decode> Decode for BTreeMap<K, V> {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let pairs: Vec<(K, V)> = reader.read()?;
        let ascending = pairs.is_sorted_by(|a, b| a.0 < b.0);
        ascending.then(|| Self::from_iter(pairs)).ok_or(DecodeError::Invalid("order of a map"))
    }
}

impl Encode for Bytes {
    fn encode(&self, out: &mut Vec<u8>) {
        encode_count(self.len(), out);
        out.extend_from_slice(self);
    }
}

impl Decode for Bytes {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        reader.bytes(UNLIMITED)
    }
}

impl Encode for str {
    fn encode(&self, out: &mut Vec<u8>) {
        self.as_bytes().encode(out);
    }
}

impl Encode for String {
    fn encode(&self, out: &mut Vec<u8>) {
        self.as_str().encode(out);
    }
}

impl Decode for String {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Self::from_utf8(reader.bytes(UNLIMITED)?.into()).map_err(|_| DecodeError::Invalid("UTF-8"))
    }
}
