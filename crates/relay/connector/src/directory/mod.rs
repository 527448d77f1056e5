//! How a node that has moved is found (protocol.md, rules 5.14 and 5.15).
//!
//! The node pushes a signed record to every replica, agent and validator. Anybody else asks a few of
//! those after a dial has failed, so a network in which every node answers sends nothing for this.
//! A record only says where to dial: the connection still authenticates the key.

mod announcer;
mod book;
mod records;
mod service;

pub use book::AddressBook;
pub use service::DirectoryService;
