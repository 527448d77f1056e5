//! `queries`: asks the questions that cost a replica most, without waiting for the answers.

use futures::StreamExt;
use tidewater_connector::replicas::Stub;
use tidewater_ledger_rpc::LedgerStub;
use tidewater_ledger_rpc::pb::{self, lookup_request::Subject};
use tidewater_net::tonic::Status;
use tokio::task::JoinSet;

use super::{CONNECTIONS, HostileUser};

/// With this many unanswered questions, a connection is replaced.
const UNANSWERED: usize = 128;

pub async fn attack(user: &HostileUser) {
    let open = || (user.connect(), JoinSet::<Result<(), Status>>::new());
    let mut connections = Vec::from_iter((0..CONNECTIONS).map(|_| open()));
    user.repeat(|number| {
        let connection = &mut connections[number % CONNECTIONS];
        while let Some(answer) = connection.1.try_join_next() {
            user.counters.refused((!matches!(answer, Ok(Ok(())))).into());
        }
        if connection.1.len() >= UNANSWERED {
            *connection = open();
        }
        let account = rand::random_range(user.funded_accounts());
        let destination = user.destinations[number % user.destinations.len()].0.into();
        connection.1.spawn(ask(connection.0.clone(), account, destination));
        user.counters.sent(1);
    })
    .await;
}

async fn ask(client: Stub, account: u64, destination: u32) -> Result<(), Status> {
    let lookup = |subject| pb::LookupRequest {
        subject: Some(subject),
        with_certificate: true,
        ..Default::default()
    };
    let place = pb::LanePlace { ledger: destination, sequence: account };
    match rand::random_range(0..8) {
        0 => client.relay().status(pb::StatusRequest::default()).await.map(drop),
        1 => client.ledger().balances(pb::BalancesRequest { first: account }).await.map(drop),
        2 => client.ledger().lookup(lookup(Subject::Inbound(place))).await.map(drop),
        3 => client.ledger().lookup(lookup(Subject::Outbound(place))).await.map(drop),
        4 => client
            .ledger()
            .lookup(lookup(Subject::TransactionId(rand::random::<[u8; 32]>().to_vec().into())))
            .await
            .map(drop),
        5 => client
            .ledger()
            .notices(pb::NoticesRequest { account: 0, after: None, limit: u32::MAX })
            .await
            .map(drop),
        6 => {
            let sequences = Some(pb::Span { start: 0, end: u64::MAX });
            client
                .relay()
                .read_messages(pb::ReadMessagesRequest {
                    destination,
                    sequences,
                    size: account,
                    max_bytes: u32::MAX,
                })
                .await
                .map(drop)
        }
        _ => {
            let request = pb::FollowRequest {
                from_height: 1 + account % 1000,
                with_blocks: true,
                before_gap: false,
                or_lane_from: None,
            };
            client.ledger().follow(request).await?.into_inner().take(100).count().await;
            Ok(())
        }
    }
}
