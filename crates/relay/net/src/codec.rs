//! A protobuf codec that bounds the number of fields in a message.
//!
//! An empty list item takes two bytes on the wire and dozens in memory, so the fields are counted
//! before any is decoded. Lists occur only at a message's top level, which the build script
//! checks.
//!
//! Each decoded field is a copy. A slice would keep the whole receive buffer in memory, padding and
//! other messages included, for as long as a pool or a cache holds it.

use std::marker::PhantomData;

use bytes::Buf;
use prost::encoding::{DecodeContext, WireType, decode_key, skip_field};
use prost::{Message, Name};
use tonic::Status;
use tonic::codec::{DecodeBuf, Decoder};
use tonic_prost::{ProstCodec, ProstEncoder};

/// The most items in one list of any message, except a block's events and an agent's step.
pub const MAX_ITEMS: usize = 1 << 16;
/// The replies that list all events of a block. Only the block's size limits their number, and a
/// final block must be readable whatever its leader put in it. No server decodes these.
const EVENT_LISTS: [&str; 2] = ["FinalBlock", "BlockReply"];
/// The most items in those. It allows a block of 16 MiB an event for every four bytes.
const MAX_EVENTS: usize = 1 << 22;
/// The messages of an agent's step, which pass only between it and its owner's connector. A step has up to
/// 131,072 messages each way, and the agent cannot go on without one that is committed.
const STEP_LISTS: [&str; 3] = ["CommitRequest", "StepResult", "ReplayReply"];
/// The most items in all lists of those.
const MAX_STEP_ITEMS: usize = 1 << 20;
/// The most fields in a message beside one full list.
const OTHER_FIELDS: usize = 16;

/// The codec for a call that sends `T` and receives `U`.
pub struct Codec<T, U>(PhantomData<(T, U)>);

impl<T, U> Default for Codec<T, U> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

impl<T: Message + 'static, U: Message + Name + Default + 'static> tonic::codec::Codec
    for Codec<T, U>
{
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

impl<T, U: Message + Name + Default> Decoder for Codec<T, U> {
    type Item = U;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<U>, Status> {
        let bytes = buffer.copy_to_bytes(buffer.remaining());
        let items = match U::NAME {
            name if EVENT_LISTS.contains(&name) => MAX_EVENTS,
            name if STEP_LISTS.contains(&name) => MAX_STEP_ITEMS,
            _ => MAX_ITEMS,
        };
        check_fields(&bytes, items)?;
        U::decode(&bytes[..]).map(Some).map_err(malformed)
    }
}

fn check_fields(mut bytes: &[u8], items: usize) -> Result<(), Status> {
    for _ in 0..=items + OTHER_FIELDS {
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
    Err(Status::invalid_argument(format!("a list holds at most {items} items")))
}

fn malformed(error: prost::DecodeError) -> Status {
    Status::invalid_argument(error.to_string())
}
