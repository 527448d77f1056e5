//! The gRPC messages and services, generated from `proto/`, where they are documented.
//! Nothing in them is verified.
#![allow(missing_docs)]

include!(concat!(env!("OUT_DIR"), "/tidewater.v1.rs"));

impl From<std::ops::Range<tidewater_protocol::Sequence>> for Span {
    fn from(range: std::ops::Range<tidewater_protocol::Sequence>) -> Self {
        Self { start: range.start.0, end: range.end.0 }
    }
}

impl From<Span> for std::ops::Range<tidewater_protocol::Sequence> {
    fn from(span: Span) -> Self {
        tidewater_protocol::Sequence(span.start)..tidewater_protocol::Sequence(span.end)
    }
}

/// The most bytes of messages that one `ReadMessages` call may ask for.
pub const MAX_READ_BYTES: u32 = 8 << 20;
