//! Those who lie on purpose, with real keys. Twins need no code: they are honest nodes, twice.

mod forger;
pub mod private_handover;
mod traitor;

pub use forger::Forger;
pub use traitor::Traitor;
