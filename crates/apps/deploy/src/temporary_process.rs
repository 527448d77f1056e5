//! Runs a database's or a chain's process by itself, to set it up.

use std::process::Command;

use tidewater_net::NodeName;

use crate::error::{At, Error, Result};
use crate::host::Host;
use crate::supervisor::{Launch, Supervisor};

impl Host {
    /// Runs `command` as the node `name` for as long as `work` takes.
    pub(crate) fn with_process<T: Send, E: Into<Error> + Send>(
        &self,
        name: NodeName,
        command: &Command,
        work: impl Future<Output = std::result::Result<T, E>> + Send,
    ) -> Result<T> {
        let supervisor = Supervisor::new()?;
        let args = command.get_args().map(Into::into).collect();
        let program = command.get_program().into();
        supervisor.start(name, Launch { program, args, log: self.log(name) })?;

        // The caller may be in a runtime already, so this one gets a thread of its own.
        let run = || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.map(|it| it.block_on(work))
        };
        let ended = std::thread::scope(|scope| scope.spawn(run).join());
        ended.expect("the thread does not panic").at(self.data(name))?.map_err(|error| {
            supervisor
                .unexpected_exits()
                .first()
                .map_or(error.into(), |exit| Error::Invalid(exit.to_string()))
        })
    }
}
