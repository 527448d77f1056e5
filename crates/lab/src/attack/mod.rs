//! Byzantine nodes. Each takes an honest process's place, with its keys and its address.
//!
//! They collude through a [`Conspiracy`], agree on one [`forgery`], and count their deeds in a [`Tally`].

mod conspiracy;
pub mod forgery;
pub mod relayer;
pub mod replica;
mod tally;
pub mod validator;

pub use conspiracy::Conspiracy;
pub(crate) use conspiracy::Members;
pub use tally::Tally;
