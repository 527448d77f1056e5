//! Runs a database's or a chain's process by itself, to set it up.

use std::process::Command;
use std::time::Duration;

use tidewater_net::NodeName;

use crate::error::{At, Error, Result};
use crate::host::Host;
use crate::process_tree::block_on;
use crate::supervisor::{Launch, Supervisor};

const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(20);

impl Host {
    /// Runs `command` as the node `name` for as long as `work` takes.
    pub(crate) fn with_process<T: Send, E: Into<Error> + Send>(
        &self,
        name: NodeName,
        command: &Command,
        work: impl Future<Output = std::result::Result<T, E>> + Send,
    ) -> Result<T> {
        let supervisor = Supervisor::new()?;
        let start = || {
            let args = command.get_args().map(Into::into).collect();
            let program = command.get_program().into();
            supervisor.start(name, Launch { program, args, log: self.log(name), chain_rpc: None })
        };
        start()?;

        let ended = std::thread::scope(|scope| {
            let worker = scope.spawn(|| block_on(work));
            // PostgreSQL's first recovery fails if a crash has lost the rollback of a new unlogged
            // table, as after a trial of the migrations. Its second succeeds.
            while matches!(name, NodeName::Database(_)) && !worker.is_finished() {
                if !supervisor.take_unexpected_exits().is_empty() {
                    start()?;
                    break;
                }
                std::thread::sleep(EXIT_POLL_INTERVAL);
            }
            Ok::<_, Error>(worker.join().expect("the thread does not panic"))
        })?;
        ended.at(self.data(name))?.map_err(|error| {
            supervisor
                .unexpected_exits()
                .first()
                .map_or(error.into(), |exit| Error::Invalid(exit.to_string()))
        })
    }
}
