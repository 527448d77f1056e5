//! A connection to one replica, with a bound on the size of its replies.

use tidewater_net::Channel;

use crate::pb::{accounts_client::AccountsClient, archive_client::ArchiveClient};
use crate::pb::{history_client::HistoryClient, relay_client::RelayClient};

/// A handle from which a client of any of the replica's gRPC services can be made.
#[derive(Clone)]
pub struct Stub {
    /// The connection.
    pub channel: Channel,
    /// The size of the largest reply that is decoded.
    pub max_reply_bytes: usize,
}

impl Stub {
    /// Wraps a connection, with a bound of 4 MiB on replies.
    pub fn new(channel: Channel) -> Self {
        Self { channel, max_reply_bytes: 4 << 20 }
    }

    /// Returns the same connection with another bound on replies.
    pub fn max_decoding_message_size(self, max_reply_bytes: usize) -> Self {
        Self { max_reply_bytes, ..self }
    }

    /// Returns a client of an agent's `History` service.
    pub fn history(&self) -> HistoryClient<Channel> {
        HistoryClient::new(self.channel.clone()).max_decoding_message_size(self.max_reply_bytes)
    }

    /// Returns a client of the replica's `Accounts` service.
    pub fn accounts(&self) -> AccountsClient<Channel> {
        AccountsClient::new(self.channel.clone()).max_decoding_message_size(self.max_reply_bytes)
    }

    /// Returns a client of the replica's `Archive` service.
    pub fn archive(&self) -> ArchiveClient<Channel> {
        ArchiveClient::new(self.channel.clone()).max_decoding_message_size(self.max_reply_bytes)
    }

    /// Returns a client of the replica's `Relay` service.
    pub fn relay(&self) -> RelayClient<Channel> {
        RelayClient::new(self.channel.clone()).max_decoding_message_size(self.max_reply_bytes)
    }
}
