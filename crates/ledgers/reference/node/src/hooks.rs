//! The extension points for the simulation and for Byzantine test nodes. An honest process, which
//! only calls [`run`](crate::run), needs none of them.
//!
//! | to | use |
//! | --- | --- |
//! | run a replica on a simulated runtime, disk and network | [`Replica::start`](crate::Replica::start) with [`Setup`], [`Runtime`], [`Links`] and [`ConsensusWal`] |
//! | run a real process whose I/O is intercepted | [`run_with`] and [`IoHooks`] |
//! | pay under rules 1 | [`Replica::submit_under_any_rules`](crate::Replica::submit_under_any_rules) |
//! | drop, alter or inject messages between replicas | [`Links::send`] and [`message`] |
//! | alter a block before it is proposed | [`Links::before_proposing`], and [`fits`] for the block limits |
//! | forge consensus votes | [`SigningScheme`], [`Channel`] and [`leader_of`] |
//! | wrap or replace the gRPC services | [`IoHooks::routes`], [`service`] and [`Api`] |

pub use crate::consensus::simplex::{ConsensusWal, Scheme, SigningScheme};
pub use crate::execution::committer::Timings;
pub use crate::mempool::block_limits::fits;
pub use crate::p2p::message::{self, Channel};
pub use crate::p2p::peers::Links;
pub use crate::process::{IoHooks, run_with};
pub use crate::rpc::{Api, service};
pub use crate::runtime::Runtime;
pub use crate::view::leader_of;
pub use crate::wiring::Setup;
