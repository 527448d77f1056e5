//! The third party's two commands: the connector's process, and the ledger's application.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process_group, test_kill_process_group};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

/// The longest that a start, a call or a command may take.
pub const TIMEOUT: Duration = Duration::from_secs(120);
/// How long the connector has to exit after SIGTERM.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
pub const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The connector's process group, and a folder with its socket, its log and its data.
pub struct Process {
    serve: String,
    app: String,
    child: Option<Child>,
    folder: TempDir,
}

impl Process {
    pub fn new(serve: String, app: String) -> Result<Self> {
        let folder = TempDir::with_prefix("connector-check-")?;
        fs::create_dir(folder.path().join("data"))?;
        Ok(Self { serve, app, child: None, folder })
    }

    pub fn socket(&self) -> PathBuf {
        self.folder.path().join("socket")
    }

    pub fn keep_folder(&mut self) -> PathBuf {
        self.folder.disable_cleanup(true);
        self.folder.path().into()
    }

    fn shell(&self, script: &str) -> Command {
        let mut command = Command::new("sh");
        command.args(["-c", script, "sh"]).stdin(Stdio::null());
        command.env("TIDEWATER_DATA", self.folder.path().join("data"));
        command.env("TIDEWATER_SOCKET", self.socket());
        command
    }

    /// Starts the connector unless it was started, and fails if it has exited by itself.
    pub fn ensure_running(&mut self) -> Result<()> {
        let path = self.folder.path().join("connector.log");
        let Some(child) = &mut self.child else {
            let log = File::options().create(true).append(true).open(path)?;
            let mut command = self.shell(&self.serve);
            command.process_group(0).stdout(log.try_clone()?).stderr(log);
            self.child = Some(command.spawn()?);
            return Ok(());
        };
        let Some(status) = child.try_wait()? else { return Ok(()) };
        self.kill();
        let log = last_line(&fs::read(path)?);
        anyhow::bail!("the connector has exited ({status}), and its log ends with: {log}")
    }

    /// Ends the whole process group with SIGKILL.
    pub fn kill(&mut self) {
        if let Some(mut child) = self.child.take() {
            let _ = kill_process_group(Pid::from_child(&child), Signal::KILL);
            let _ = child.wait();
        }
    }

    /// Sends SIGTERM to the process group, and kills whatever has not exited in time.
    pub async fn stop(&mut self) {
        let Some(child) = &mut self.child else { return };
        let (group, began) = (Pid::from_child(child), Instant::now());
        let _ = kill_process_group(group, Signal::TERM);
        while began.elapsed() < STOP_TIMEOUT {
            if matches!(child.try_wait(), Ok(Some(_))) && test_kill_process_group(group).is_err() {
                self.child = None;
                return;
            }
            sleep(POLL_INTERVAL).await;
        }
        self.kill();
    }

    /// Stops the connector, and replaces the subfolder `to` with a copy of `from`.
    pub async fn copy(&mut self, from: &str, to: &str) -> Result<()> {
        self.stop().await;
        let mut command = self.shell(r#"rm -rf "$2" && cp -pR "$1" "$2""#);
        command.args([from, to].map(|name| self.folder.path().join(name)));
        output(command).await.map(drop).context("cannot copy the data folder")
    }

    /// Runs the application's command, and returns the last line that it printed.
    pub async fn app(&self, args: &[&str]) -> Result<String> {
        let mut command = self.shell(&format!(r#"{} "$@""#, self.app));
        command.args(args);
        output(command).await.with_context(|| format!("the application's {args:?} failed"))
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

async fn output(command: Command) -> Result<String> {
    let output = tokio::process::Command::from(command).kill_on_drop(true).output();
    let output = timeout(TIMEOUT, output).await.context("it did not end")??;
    ensure!(output.status.success(), "{}: {}", output.status, last_line(&output.stderr));
    Ok(last_line(&output.stdout))
}

fn last_line(text: &[u8]) -> String {
    String::from_utf8_lossy(text).trim().lines().last().unwrap_or_default().into()
}
