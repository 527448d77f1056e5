//! How validators, relayers and monitors reach a ledger of any kind.
//!
//! - [`Source`] and [`Destination`] are the only interfaces through which they know a ledger.
//! - [`GrpcLedger`] implements both for any ledger that signs its headers and serves `relay.proto`.
//!   [`connect_all`] makes one for each ledger of a network.
//! - [`replicas`] turns the replies of a ledger's replicas, of which f may be Byzantine, into one answer.
//! - [`AddressBook`] finds the nodes that have moved.
//! - [`pb`] holds the gRPC messages and services of ledgers and validators.
//! - [`api`] is the interface that a ledger's connector implements for the owner's agent.

pub mod api;
mod bundle;
mod delta;
mod destination;
mod directory;
mod grpc;
pub mod pb;
pub mod replicas;
mod room;
mod source;

pub use delta::Delta;
pub use destination::{
    BLOCKS_PER_SCAN, CHUNK_BYTES, CheckpointId, Destination, HANDOVERS_PER_PAGE, InboundEvent,
    InboundLane, LARGE_DELIVERY, MAX_KEPT_CHECKPOINTS, READS_PER_GRANT, SOURCES_PER_PAGE,
    SubmitResult, messages_per_read,
};
pub use directory::{AddressBook, DirectoryService};
pub use grpc::{GrpcLedger, Ledgers, connect_all};
pub use room::AssetRoom;
pub use source::{
    AwaitedHandover, CheckpointUpdate, EPOCHS_PER_READ, Handovers, LaneRange, LedgerError,
    MAX_CHECKPOINT_STRIDE, Source, chosen_sources,
};
