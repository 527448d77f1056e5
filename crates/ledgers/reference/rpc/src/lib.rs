//! The reference ledger's gRPC services: the client API in [`pb`], and the [`Mesh`] of links
//! between one ledger's replicas.

mod mesh;
pub mod pb;
mod stub;

pub use mesh::{Class, Mesh, MeshInlet};
pub use stub::LedgerStub;
