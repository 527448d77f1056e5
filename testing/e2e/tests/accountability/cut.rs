//! Keeps a destination from checking its source's certificates by itself.

use std::fs;
use std::net::TcpListener;
use std::path::PathBuf;

use crate::driver::Workspace;

/// Keeps the replicas of ledger 1 from reaching those of ledger 0, by a proxy that never answers.
pub struct Cut {
    _proxy: TcpListener,
    configs: [(PathBuf, String); 4],
}

impl Cut {
    pub fn of(workspace: &Workspace, settings: &str) -> Self {
        let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, only) =
            (proxy.local_addr().unwrap(), [0, 1, 2, 3].map(|it| format!("ledger/0/{it}")));
        let configs = [0, 1, 2, 3].map(|replica| {
            let path = workspace.host().folder().join(format!("ledger-1-{replica}.toml"));
            let text = format!("{settings}\n{}", fs::read_to_string(&path).unwrap());
            (path, text)
        });
        let cut = Self { _proxy: proxy, configs };
        cut.restart_with(
            workspace,
            &format!("proxy = {{ address = \"{address}\", only = {only:?} }}"),
            || (),
        );
        cut
    }

    pub fn restart_with(&self, workspace: &Workspace, setting: &str, meanwhile: impl FnOnce()) {
        workspace.run("nodes stop ledger/1/0..3");
        for (path, text) in &self.configs {
            fs::write(path, format!("{setting}\n{text}")).unwrap();
        }
        meanwhile();
        workspace.run("nodes start ledger/1/0..3");
    }
}
