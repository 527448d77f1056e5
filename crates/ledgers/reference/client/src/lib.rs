//! The Rust SDK, and the stand-in ledger as a source and a destination.
//! Nothing here believes a single replica: an answer is proven, or follows from the rules in
//! `quorums.rs`, or is "cannot tell".
//!
//! - [`Client`] sends one transaction at a time, and reads. A [`Wallet`] signs for it.
//! - [`Session`] sends a hundred thousand a second, and is what [`Client::send`] is made of.
//!
//! ```no_run
//! use tidewater_ledger_state::{AccountId, Action, Asset, Order, Payload};
//! use tidewater_ledger_client::Client;
//! use tidewater_protocol::LedgerId;
//! use tidewater_net::{Dialer, Network, keyfile};
//!
//! # async fn pay() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::new(&Network::load("network.toml")?, &Dialer::anonymous());
//! let key = keyfile::read_signing_key("alice.key".as_ref())?;
//! let mut alice = client.wallet(LedgerId(0), AccountId(7), key).await?;
//!
//! let payload = Payload::Transfer { asset: Asset(0), amount: 250, memo: "rent".into() };
//! let order = Order { destination: LedgerId(3), to: AccountId(9), expires_ms: None, payload };
//! let accepted = client.send(alice.sign(Action::Send(vec![order]))?).await?;
//! let bound = client.receipt(&accepted.messages[0]).await?;
//! println!("applied at height {}", bound.receipt.finality.header.height);
//! # Ok(())
//! # }
//! ```

mod blocks;
mod client;
mod error;
mod lane_diff;
mod limits;
mod lookup;
mod nonces;
mod origin;
mod outcome;
mod reads;
mod session;
mod transaction_id;
mod wallet;

pub use blocks::FinalBlock;
pub use client::{Accepted, Client};
pub use error::Error;
pub use lane_diff::{Difference, LaneDiff};
pub use lookup::MessageStatus;
pub use reads::Notice;
pub use session::{Busy, Event, Events, Session, SessionOptions};
pub use transaction_id::TransactionId;
pub use wallet::{Wallet, new_key};
