//! Access to the reference ledger's own service over the connector's connections.

use tidewater_connector::replicas::Stub;
use tidewater_net::Channel;

use crate::pb::ledger_client::LedgerClient;

/// The counterpart of [`Stub::relay`] for the calls of `ledger.proto`.
pub trait LedgerStub {
    /// Returns a client of the replica's `Ledger` service.
    fn ledger(&self) -> LedgerClient<Channel>;
}

impl LedgerStub for Stub {
    fn ledger(&self) -> LedgerClient<Channel> {
        LedgerClient::new(self.channel.clone()).max_decoding_message_size(self.max_reply_bytes)
    }
}
