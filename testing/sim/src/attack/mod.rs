//! Byzantine nodes that hold real keys. Twins need no code here: a twin is a second honest node
//! with the same key.

mod byzantine_relayer;
mod byzantine_replica;
pub mod private_handover;
mod stalling_replica;

pub use byzantine_relayer::ByzantineRelayer;
pub use byzantine_replica::ByzantineReplica;
pub use stalling_replica::Stall;
