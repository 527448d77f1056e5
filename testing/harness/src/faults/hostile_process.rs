//! A process for the hostile users of one ledger, so that their sockets and memory are not the load's.
//!
//! It reads its [`Plan`] and then its [`Order`]s from standard input, one JSON value to a line, and ends when
//! that closes. On standard output it says that it is ready, and then why any attack has failed.

use std::{
    collections::BTreeMap,
    io::{self, BufRead, BufReader, Write},
    net::SocketAddr,
    ops::Range,
    path::{Path, PathBuf},
    process::{Child, ChildStdin, ChildStdout, Command, Stdio},
    sync::Arc,
    thread,
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tidewater_byzantine::{
    Counters,
    user::{Accounts, Deployment, HostileUser},
};
use tidewater_deploy::NetworkDir;
use tidewater_protocol::LedgerId;
use tokio::{runtime::Builder, sync::oneshot};

use crate::scenario::Abuse;

const READY: &str = "ready";

#[derive(Serialize, Deserialize)]
pub struct Plan {
    /// The network's directory.
    pub dir: PathBuf,
    /// The ledger that is attacked.
    pub ledger: LedgerId,
    pub gateways: Vec<SocketAddr>,
    /// By the numbers of their episodes.
    pub attacks: BTreeMap<usize, Attack>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Attack {
    pub abuse: Abuse,
    pub accounts: Range<u64>,
    pub deployment: Deployment,
}

#[derive(Serialize, Deserialize)]
pub enum Order {
    /// Begins an attack, with a file of counters for each of its behaviours.
    Begin {
        episode: usize,
        counters: Vec<PathBuf>,
    },
    End {
        episode: usize,
    },
}

/// The fault player's end of such a process.
pub struct HostileProcess {
    child: Child,
    input: ChildStdin,
    output: BufReader<ChildStdout>,
}

impl HostileProcess {
    pub fn start(harness: &Path, plan: &Plan) -> Result<Self> {
        let mut command = Command::new(harness);
        let mut child =
            command.arg("abuse").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let (input, output) = child.stdin.take().zip(child.stdout.take()).context("no pipes")?;
        let mut process = Self { child, input, output: BufReader::new(output) };
        process.send(plan)?;
        Ok(process)
    }

    pub fn id(&self) -> u32 {
        self.child.id()
    }

    /// Waits until it has made its keys and modules, so that its attacks begin on time.
    pub fn await_ready(&mut self) -> Result<()> {
        let mut line = String::new();
        self.output.read_line(&mut line)?;
        ensure!(line.trim_end() == READY, "the hostile users did not start");
        Ok(())
    }

    pub fn send(&mut self, value: &impl Serialize) -> Result<()> {
        let line = serde_json::to_string(value)? + "\n";
        self.input.write_all(line.as_bytes()).context("the hostile users have died")
    }

    /// Ends the process, and fails if it had died or any of its attacks had failed.
    pub fn finish(self) -> Result<()> {
        let Self { mut child, input, output } = self;
        drop(input);
        let (failures, status) = (io::read_to_string(output)?, child.wait()?);
        ensure!(status.success(), "the hostile users have died ({status})");
        ensure!(failures.is_empty(), "a hostile user failed: {}", failures.trim_end());
        Ok(())
    }
}

/// Makes this process the hostile users of one ledger, until its standard input closes.
pub fn run_hostile_users() -> Result<()> {
    let mut lines = io::stdin().lines();
    let plan: Plan = serde_json::from_str(&lines.next().context("no plan")??)?;
    let dir = NetworkDir::open(&plan.dir)?;
    let (network, faucet, mut accounts) = (dir.network(), dir.faucet()?, BTreeMap::new());
    for (episode, attack) in &plan.attacks {
        attack.abuse.behaviours.iter().copied().for_each(HostileUser::prepare);
        let own = Accounts::new(network, &faucet, attack.accounts.clone());
        accounts.insert(episode, Arc::new(own.after(attack.deployment.clone())));
    }
    writeln!(io::stdout(), "{READY}")?;

    let mut running = BTreeMap::<_, Vec<_>>::new();
    for line in lines {
        match serde_json::from_str(&line?)? {
            Order::End { episode } => drop(running.remove(&episode)),
            Order::Begin { episode, counters } => {
                let abuse = &plan.attacks.get(&episode).context("no such episode")?.abuse;
                for (&behaviour, file) in abuse.behaviours.iter().zip(counters) {
                    let user = HostileUser {
                        network: network.clone(),
                        ledger: plan.ledger,
                        gateways: plan.gateways.clone(),
                        destinations: abuse
                            .to
                            .iter()
                            .copied()
                            .filter(|&it| it != plan.ledger)
                            .collect(),
                        behaviour,
                        rate: abuse.rate,
                        counters: Counters::start(&file),
                        opened: 0.into(),
                    };
                    let stop = attack_on_own_thread(user, accounts[&episode].clone())?;
                    running.entry(episode).or_default().push(stop);
                }
            }
        }
    }
    Ok(())
}

/// Attacks until the result is dropped. On a shared runtime one behaviour's thousands of tasks slow the others.
fn attack_on_own_thread(user: HostileUser, accounts: Arc<Accounts>) -> Result<oneshot::Sender<()>> {
    let (stop, stopped) = oneshot::channel();
    let runtime = Builder::new_current_thread().enable_all().build()?;
    thread::Builder::new().name("hostile-user".into()).spawn(move || {
        runtime.block_on(async {
            tokio::select! {
                Err(error) = user.attack(&accounts) => drop(writeln!(io::stdout(), "{error:#}")),
                _ = stopped => {}
            }
        });
    })?;
    Ok(stop)
}
