//! A request to send a message. The ledger adds the sender, so a request cannot impersonate another
//! account.

use bytes::Bytes;
use smallvec::{SmallVec, smallvec};
use tidewater_protocol::{LedgerId, canonical};

use crate::{AccountAddress, AssetId, Body, Content, budget::Cost};

/// The longest chain of messages that one call can cause, as contracts reply to and call each
/// other.
pub const MAX_HOPS: u8 = 4;

/// One message to be sent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SendRequest {
    /// The destination, which is any ledger but the sender's own.
    pub destination: LedgerId,
    /// The recipient's address on the destination.
    pub to: AccountAddress,
    /// The last block time on the destination at which the message may take effect.
    pub expires_ms: Option<u64>,
    /// The message's kind and contents.
    pub payload: Payload,
}

canonical!(struct SendRequest { destination, to, expires_ms, payload });

/// The kinds of message that an account can send.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant's line explains its fields")]
pub enum Payload {
    /// Moves `amount` minor units of `asset` to the recipient, with a payment reference.
    Transfer { asset: AssetId, amount: u128, reference: Bytes },
    /// Leaves `text` for the recipient.
    Notice { text: Bytes },
    /// Runs the recipient, a contract, on `input` until it returns or has burned `fuel`.
    Call { fuel: u32, input: Bytes },
}

canonical!(enum Payload {
    0 => Transfer { asset, amount, reference }, 1 => Notice { text }, 2 => Call { fuel, input }
});

impl Payload {
    /// The reference, text or input.
    pub fn data(&self) -> &Bytes {
        match self {
            Self::Transfer { reference: data, .. }
            | Self::Notice { text: data }
            | Self::Call { input: data, .. } => data,
        }
    }
}

impl SendRequest {
    /// The body of the message when `from` sends this request.
    pub fn body<'a>(&'a self, from: &'a AccountAddress) -> Body<'a> {
        Body { from, to: &self.to, expires_ms: self.expires_ms, content: self.content() }
    }

    fn content(&self) -> Content<'_> {
        match self.payload {
            Payload::Transfer { asset, amount, ref reference } => {
                Content::Transfer { asset, amount, reference }
            }
            Payload::Notice { ref text } => Content::Notice { text },
            Payload::Call { fuel, ref input } => Content::Call { fuel, hops: MAX_HOPS, input },
        }
    }
}

/// A transaction's cost on each ledger that it affects, in ascending order. Most affect two.
pub type Costs = SmallVec<[(LedgerId, Cost); 2]>;

/// The costs of a transaction that sends `requests` from `source`, and costs `local` there.
pub fn send_costs(source: LedgerId, local: Cost, requests: &[SendRequest]) -> Costs {
    let mut costs: Costs = smallvec![(source, local)];
    let cost = |request: &SendRequest| request.content().cost().total;
    costs.extend(requests.iter().map(|request| (request.destination, cost(request))));
    costs.sort_unstable_by_key(|(ledger, _)| *ledger);
    costs.dedup_by(|later, kept| (later.0 == kept.0).then(|| kept.1 += later.1).is_some());
    costs.shrink_to_fit();
    costs
}
