//! The connector's socket carries the largest steps that an agent makes.

use std::sync::Arc;

use tidewater_connector::api::{CommitRequest, Connector, Numbered, Take, socket};
use tokio::runtime::Runtime;

use crate::driver::{Workspace, eventually};
use crate::memory_connector::{MemoryConnector, Stage};
use crate::network::{NAMES, notice};

#[test]
fn a_step_of_a_backlog_on_many_lanes_passes_the_socket_both_ways() {
    const SENDS: u32 = 131_072;
    let (workspace, runtime) = (Workspace::new(), Runtime::new().unwrap());
    let (path, connector) = (workspace.path("socket"), Arc::<MemoryConnector>::default());
    (0..SENDS).for_each(|_| _ = connector.store().send(notice(1, 0)));
    let (served, client) = (connector.clone(), socket::connect(&path));
    runtime.spawn(async move { socket::serve(served, &path).await.unwrap() });
    eventually(|| runtime.block_on(client.poll(Default::default())).is_ok());
    let commit = |request| runtime.block_on(client.commit(request)).unwrap();

    let takes = vec![Take { destination: NAMES[1].into(), max_sends: SENDS, max_bytes: 1 }];
    let sends = commit(CommitRequest { step: 1, takes, ..Default::default() }).sends;
    let numbered = sends.into_iter().map(|it| Numbered {
        send: it.id,
        sequence: it.id,
        destination: it.destination,
    });
    commit(CommitRequest { step: 2, numbered: numbered.collect(), ..Default::default() });
    assert_eq!(connector.store().count(Stage::Numbered), SENDS as usize);
}
