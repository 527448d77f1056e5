//! Asks a ledger which addresses stand for one account, and which credits its books lack.

use tidewater_connector::pb::NamesRequest;
use tidewater_connector::replicas::{ReplicaError, Route, Stub};
use tidewater_net::tonic::Code;
use tidewater_protocol::{AccountAddress, Decode, Height, LedgerId, LedgerKind, MessageId};

use crate::{Client, Error};

/// The second addresses of a ledger's accounts, each with its account's number.
pub type Names = Vec<(AccountAddress, u64)>;

/// A ledger's word on its books.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Books {
    /// All their names. `None` if they may accept spellings of an address that nobody can list.
    pub names: Option<Names>,
    /// The messages whose credits the ledger has signed for, and that they lack.
    pub unposted: Vec<MessageId>,
}

impl Client {
    /// Returns what the blocks of `ledger` do not show of its books. It can change only behind a connector.
    pub async fn books(&self, ledger: LedgerId) -> Result<Books, Error> {
        let (replicas, mut names) = (self.ledger(ledger)?, Names::new());
        match self.network.latest().register().ledger(ledger).map(|it| it.kind) {
            None => Err(Error::UnknownLedger(ledger)),
            // A chain's account is its 20 bytes.
            Some(LedgerKind::Evm) => Ok(Books { names: Some(names), ..Books::default() }),
            Some(LedgerKind::Connector) => {
                Ok(replicas.ask(Route::Preferred, |stub| read_page(stub, 0)).await?.1)
            }
            Some(LedgerKind::Reference) => loop {
                match replicas.agree(|stub| read_page(stub, names.len() as u64)).await?.names {
                    Some(page) if !page.is_empty() => names.extend(page),
                    end => return Ok(Books { names: end.map(|_| names), ..Books::default() }),
                }
            },
        }
    }
}

async fn read_page(stub: Stub, first: u64) -> Result<(Height, Books), ReplicaError> {
    let reply = match stub.accounts().names(NamesRequest { first }).await {
        // A replica that is yet to be upgraded vouches for nothing at any height, and its blocks can still be read.
        Err(status) if status.code() == Code::Unimplemented => {
            return Ok((Height(u64::MAX), Books::default()));
        }
        reply => reply?.into_inner(),
    };
    let unposted =
        Some(reply.unposted).filter(|it| !it.is_empty()).map(Vec::from_bytes).transpose()?;
    let books =
        Books { names: Option::from_bytes(reply.names)?, unposted: unposted.unwrap_or_default() };
    Ok((Height(reply.height), books))
}
