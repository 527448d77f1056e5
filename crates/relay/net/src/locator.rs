//! The interface through which a [`Dialer`](crate::Dialer) finds a node that has moved.

use async_trait::async_trait;
use tidewater_protocol::VerifyingKey;

use crate::Contact;

/// Resolves a node's key to the address that the node has announced.
#[async_trait]
pub trait Locator: Send + Sync {
    /// The announced address, if one is known.
    fn endpoint(&self, node: &VerifyingKey) -> Option<String>;

    /// Like [`endpoint`](Self::endpoint), for a node that does not answer. It may ask other nodes, and
    /// must limit how often it does.
    async fn look_up(&self, node: &VerifyingKey) -> Option<String> {
        self.endpoint(node)
    }
}

/// A contact locates only its own node.
impl Locator for Contact {
    fn endpoint(&self, node: &VerifyingKey) -> Option<String> {
        (*node == self.identity).then(|| self.address.clone())
    }
}
