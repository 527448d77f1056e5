//! The commands, one to a file. Each has its `Args` and a `run`.

mod balance;
mod committee;
mod completions;
mod deploy;
mod evidence;
mod explorer;
mod harness;
mod health;
mod init;
mod keys;
mod lanes;
mod limits;
mod nodes;
mod notices;
mod proof;
mod recovery;
mod relayer;
mod replica;
mod send;
mod status;
mod undeploy;
mod up;
mod validator;
mod verify;

use std::process::ExitCode;

use tidewater_cli::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a network on this machine, or one host of a larger one
    Up(up::Args),
    /// Send a transfer, a notice or a call to another ledger
    Send(send::Args),
    /// Show how far a message has come, and what it waits for
    Status(status::Args),
    /// Show how many more validators the network can lose, and whatever is wrong
    Health(health::Args),
    /// Serve the explorer and the HTTP API for any network
    Explorer(explorer::Args),
    /// Show what an account holds
    Balance(balance::Args),
    /// List or follow the notices that an account received
    Notices(notices::Args),
    /// Show how many messages each lane has carried, and how many wait
    Lanes(lanes::Args),
    /// Show what each ledger has at stake with the others; set caps and budgets, or pause, as its governors
    Limits(limits::Args),
    /// Put a WebAssembly contract on a ledger
    Deploy(deploy::Args),
    /// Remove a contract that you deployed, and free its quota
    Undeploy(undeploy::Args),
    /// Write the proof of a message or a transaction to a file
    Proof(proof::Args),
    /// Check such a proof, offline
    Verify(verify::Args),
    /// Make keys, and open accounts for them
    Keys(keys::Args),
    /// List, stop and start the nodes that `up` runs
    Nodes(nodes::Args),
    /// Show the committee, and change its members
    Committee(committee::Args),
    /// List, export and check the evidence against validators and replicas
    Evidence(evidence::Args),
    /// Replace a committee that has lied, and thaw its lanes, as a ledger's governors
    Recovery(recovery::Args),
    /// Make a network for several machines from a topology file
    Init(init::Args),
    /// Run one replica of a ledger
    Replica(replica::Args),
    /// Run one validator
    Validator(validator::Args),
    /// Run one relayer
    Relayer(relayer::Args),
    /// Play a scenario on a new network, audit it, and report (needs tidewater-harness)
    Bench(harness::Args),
    /// Play a scenario's traffic against a running network (needs tidewater-harness)
    Load(harness::Args),
    /// Check the records of `load` against the ledgers (needs tidewater-harness)
    Audit(harness::Args),
    /// Print a script that completes these commands in your shell
    Completions(completions::Args),
}

impl Command {
    pub fn run(self, out: Output) -> anyhow::Result<ExitCode> {
        match self {
            Self::Up(args) => up::run(args, out),
            Self::Send(args) => send::run(args, out),
            Self::Status(args) => status::run(args, out),
            Self::Health(args) => health::run(args, out),
            Self::Explorer(args) => explorer::run(args, out),
            Self::Balance(args) => balance::run(args, out),
            Self::Notices(args) => notices::run(args, out),
            Self::Lanes(args) => lanes::run(args, out),
            Self::Limits(args) => limits::run(args, out),
            Self::Deploy(args) => deploy::run(args, out),
            Self::Undeploy(args) => undeploy::run(args, out),
            Self::Proof(args) => proof::run(args, out),
            Self::Verify(args) => verify::run(args, out),
            Self::Keys(args) => keys::run(args, out),
            Self::Nodes(args) => nodes::run(args, out),
            Self::Committee(args) => committee::run(args, out),
            Self::Evidence(args) => evidence::run(args, out),
            Self::Recovery(args) => recovery::run(args, out),
            Self::Init(args) => init::run(args, out),
            Self::Replica(args) => replica::run(args),
            Self::Validator(args) => validator::run(args),
            Self::Relayer(args) => relayer::run(args),
            Self::Bench(_) | Self::Load(_) | Self::Audit(_) => harness::run(),
            Self::Completions(args) => completions::run(args, out),
        }
    }
}
