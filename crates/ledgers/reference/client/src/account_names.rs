//! Asks a ledger which addresses stand for one account.

use tidewater_connector::pb::NamesRequest;
use tidewater_connector::replicas::{ReplicaError, Route, Stub};
use tidewater_protocol::{AccountAddress, Decode, Height, LedgerId, LedgerKind};

use crate::{Client, Error};

/// The second addresses of a ledger's accounts, each with its account's number.
pub type Names = Vec<(AccountAddress, u64)>;

impl Client {
    /// Returns all the names of `ledger`. It returns `None` if the ledger's books may accept spellings
    /// of an address that nobody can list. Only that answer can change, and only behind a connector.
    pub async fn account_names(&self, ledger: LedgerId) -> Result<Option<Names>, Error> {
        let (replicas, mut names) = (self.ledger(ledger)?, Names::new());
        match self.network.latest().register().ledger(ledger).map(|it| it.kind) {
            None => Err(Error::UnknownLedger(ledger)),
            // A chain's account is its 20 bytes.
            Some(LedgerKind::Evm) => Ok(Some(names)),
            Some(LedgerKind::Connector) => {
                Ok(replicas.ask(Route::Preferred, |stub| read_page(stub, 0)).await?.1)
            }
            Some(LedgerKind::Reference) => loop {
                match replicas.agree(|stub| read_page(stub, names.len() as u64)).await? {
                    Some(page) if !page.is_empty() => names.extend(page),
                    end => return Ok(end.map(|_| names)),
                }
            },
        }
    }
}

async fn read_page(stub: Stub, first: u64) -> Result<(Height, Option<Names>), ReplicaError> {
    let reply = stub.accounts().names(NamesRequest { first }).await?.into_inner();
    Ok((Height(reply.height), Option::from_bytes(reply.names)?))
}
