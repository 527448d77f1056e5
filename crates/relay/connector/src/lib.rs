//! How validators, relayers and monitors reach a ledger of any kind.
//!
//! - [`Source`] and [`Destination`] are the only interfaces through which they know a ledger.
//! - [`GrpcLedger`] implements both for any ledger that signs its headers and serves `relay.proto`.
//!   [`connect_all`] makes one for each ledger of a network.
//! - [`replicas`] turns the replies of a ledger's replicas, of which f may be Byzantine, into one answer.
//! - [`pb`] holds the gRPC messages and services of ledgers and validators.
//! - [`api`] is the interface that a ledger's connector implements for the owner's agent.

pub mod api;
mod destination;
mod grpc;
pub mod pb;
pub mod replicas;
mod source;

pub use destination::{
    BLOCKS_PER_SCAN, CheckpointId, Destination, HANDOVERS_PER_PAGE, InboundEvent, InboundLane,
    LARGE_DELIVERY, SubmitResult,
};
pub use grpc::{GrpcLedger, Ledgers, connect_all};
pub use source::{
    AwaitedHandover, CheckpointUpdate, EPOCHS_PER_READ, Handovers, LedgerError, Source,
    chosen_sources,
};
