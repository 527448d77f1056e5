//! A protobuf codec that bounds the number of fields in a message.
//!
//! An empty list item takes two bytes on the wire and dozens in memory, so the fields are counted
//! before any is decoded. Lists occur only at a message's top level, which `build_protos.rs`
//! checks.
//!
//! Each decoded field is a copy. A slice would keep the whole receive buffer in memory, padding and
//! other messages included, for as long as a pool or a cache holds it.

use std::marker::PhantomData;

use bytes::Buf;
use prost::Message;
use prost::encoding::{DecodeContext, WireType, decode_key, skip_field};
use tonic::Status;
use tonic::codec::{DecodeBuf, Decoder};
use tonic_prost::{ProstCodec, ProstEncoder};

/// The most items in one list of any message.
pub const MAX_ITEMS: usize = 1 << 16;
/// The most fields in a message: one full list, and a few fields beside it.
const MAX_FIELDS: usize = MAX_ITEMS + 16;

/// The codec for a call that sends `T` and receives `U`.
pub struct Codec<T, U>(PhantomData<(T, U)>);

impl<T, U> Default for Codec<T, U> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

impl<T: Message + 'static, U: Message + Default + 'static> tonic::codec::Codec for Codec<T, U> {
    type Encode = T;
    type Decode = U;
    type Encoder = ProstEncoder<T>;
    type Decoder = Self;

    fn encoder(&mut self) -> Self::Encoder {
        ProstCodec::<T, U>::new().encoder()
    }

    fn decoder(&mut self) -> Self {
        Self::default()
    }
}

impl<T, U: Message + Default> Decoder for Codec<T, U> {
    type Item = U;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<U>, Status> {
        let bytes = buffer.copy_to_bytes(buffer.remaining());
        check_fields(&bytes)?;
        U::decode(&bytes[..]).map(Some).map_err(malformed)
    }
}

fn check_fields(mut bytes: &[u8]) -> Result<(), Status> {
    for _ in 0..=MAX_FIELDS {
        if bytes.is_empty() {
            return Ok(());
        }
        let (tag, kind) = decode_key(&mut bytes).map_err(malformed)?;
        // A group would hide any number of fields, and proto3 has none.
        if kind == WireType::StartGroup {
            return Err(Status::invalid_argument("a message holds no groups"));
        }
        skip_field(kind, tag, &mut bytes, DecodeContext::default()).map_err(malformed)?;
    }
    Err(Status::invalid_argument(format!("a list holds at most {MAX_ITEMS} items")))
}

fn malformed(error: prost::DecodeError) -> Status {
    Status::invalid_argument(error.to_string())
}
