//! The `Accounts` service of `relay.proto`. An agent's ledger lists no names, so it says only whether
//! its connector vouches for one address to each account, and which credits its books lack.

use std::sync::Arc;

use tidewater_connector::api::DescribeRequest;
use tidewater_connector::pb::{self, accounts_server::Accounts};
use tidewater_net::tonic::{Request, Response, Status};
use tidewater_net::{Scope, async_trait};
use tidewater_protocol::{AccountAddress, Encode, Lane, MessageId, Sequence};
use tidewater_server::LiveState;
use tidewater_server::rpc::Frontend;

use crate::ledger::AgentLedger;
use crate::records::with_timeout;

pub struct AccountsService(pub Arc<Frontend<AgentLedger>>);

#[async_trait]
impl Accounts for AccountsService {
    async fn names(
        &self,
        request: Request<pb::NamesRequest>,
    ) -> Result<Response<pb::NamesReply>, Status> {
        self.0.accept(Scope::Ledger, request)?;
        // An agent without the lease may reach an old copy of the store.
        self.0.confirm_lease().await?;
        let describe = self.0.ledger.agent.records.connector.describe(DescribeRequest {});
        let status = with_timeout(describe).await;
        let status = status.map_err(|it| Status::unavailable(it.to_string()))?;
        let names = status.has_exact_addresses.then(Vec::<(AccountAddress, u64)>::new);
        let (genesis, destination) = (self.0.ledger.genesis(), self.0.ledger.id());
        let unposted = status.unposted_credits.iter().filter_map(|it| {
            let lane = Lane { source: genesis.register.find_ledger(&it.source)?, destination };
            Some(MessageId { lane, sequence: Sequence(it.sequence) })
        });
        let unposted = Vec::from_iter(unposted).to_bytes();
        Ok(Response::new(pb::NamesReply { height: 0, names: names.to_bytes(), unposted }))
    }
}
