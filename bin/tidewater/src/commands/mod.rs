//! The subcommands. Each has its own module, with an `Args` type and a `run` function.

mod agent;
mod archive;
mod backup;
mod balance;
mod committee;
mod completions;
mod connector;
mod database;
mod deploy;
mod evidence;
mod evm;
mod explorer;
mod halt;
mod harness;
mod health;
mod init;
mod keys;
mod lane_history;
mod lanes;
mod ledger;
mod limits;
mod nodes;
mod notices;
mod positions;
mod postgres;
mod proof;
mod recovery;
mod relayer;
mod replica;
mod restore;
mod send;
mod statement;
mod status;
mod undeploy;
mod up;
mod upgrade;
mod validator;
mod verify;
mod vouch;

use std::process::ExitCode;

use tidewater_cli::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a network on this machine, or one host of a larger one
    Up(up::Args),
    /// Send a transfer, a notice or a call to another ledger
    Send(send::Args),
    /// Show the status of a message or a transaction, and what it is waiting for
    Status(status::Args),
    /// List what a ledger or an account has sent and received, from its archive
    Statement(statement::Args),
    /// Show how many more validators the network can lose, and any problems
    Health(health::Args),
    /// Serve the explorer and the HTTP API
    Explorer(explorer::Args),
    /// Show an account's balances
    Balance(balance::Args),
    /// List or follow the notices that an account received
    Notices(notices::Args),
    /// Show each lane's message counts and backlog
    Lanes(lanes::Args),
    /// Show caps and budgets. As governors, change them or pause a lane
    Limits(limits::Args),
    /// Show what each ledger owes each other one, by asset
    Positions(positions::Args),
    /// Deploy a WebAssembly contract on a ledger
    Deploy(deploy::Args),
    /// Remove a contract that you deployed, and free its quota
    Undeploy(undeploy::Args),
    /// Write the proof of a message or a transaction to a file
    Proof(proof::Args),
    /// Verify a proof offline
    Verify(verify::Args),
    /// Generate keys, and open accounts for them
    Keys(keys::Args),
    /// List, stop and start the nodes that `up` runs
    Nodes(nodes::Args),
    /// Show the committee. Change its members, and add ledgers and assets
    Committee(committee::Args),
    /// Prepare a ledger that is to join the network
    Ledger(ledger::Args),
    /// List, export and verify evidence against validators and replicas
    Evidence(evidence::Args),
    /// As governors, recover from a Byzantine committee or a fork, and unfreeze the lanes
    Recovery(recovery::Args),
    /// Create a network for several machines from a topology file
    Init(init::Args),
    /// Make a verified copy of this host's ledgers, which may be running
    Backup(backup::Args),
    /// Give this host's replicas the newest blocks that any copy has, and say what may be lost
    Restore(restore::Args),
    /// Say that a waiting ledger's data on this host is its newest, so that it goes on
    Vouch(vouch::Args),
    /// Check and convert the data that an earlier release left on a stopped host
    Upgrade(upgrade::Args),
    /// Set up and prune a PostgreSQL database that is a ledger
    Postgres(postgres::Args),
    /// Deploy the contracts of an EVM chain that is a ledger, and run its sealers
    Evm(evm::Args),
    /// Check a connector that you wrote for your own kind of ledger
    Connector(connector::Args),
    /// Run one replica of a ledger
    Replica(replica::Args),
    /// Run the agent of a ledger whose connector is on a socket
    Agent(agent::Args),
    /// Run one validator
    Validator(validator::Args),
    /// Run one relayer
    Relayer(relayer::Args),
    /// Run the archive that keeps one ledger's payments and their proofs
    Archive(archive::Args),
    /// Run a PostgreSQL server that `up` has created
    Database(database::Args),
    /// Play a scenario on a new network, audit it, and report (needs tidewater-harness)
    Bench(harness::Args),
    /// Play a scenario's traffic against a running network (needs tidewater-harness)
    Load(harness::Args),
    /// Check the records of `load` against the ledgers (needs tidewater-harness)
    Audit(harness::Args),
    /// Print a shell completion script
    Completions(completions::Args),
}

impl Command {
    pub fn run(self, out: Output) -> anyhow::Result<ExitCode> {
        match self {
            Self::Up(args) => up::run(args, out),
            Self::Send(args) => send::run(args, out),
            Self::Status(args) => status::run(args, out),
            Self::Statement(args) => statement::run(args, out),
            Self::Health(args) => health::run(args, out),
            Self::Explorer(args) => explorer::run(args, out),
            Self::Balance(args) => balance::run(args, out),
            Self::Notices(args) => notices::run(args, out),
            Self::Lanes(args) => lanes::run(args, out),
            Self::Positions(args) => positions::run(args, out),
            Self::Limits(args) => limits::run(args, out),
            Self::Deploy(args) => deploy::run(args, out),
            Self::Undeploy(args) => undeploy::run(args, out),
            Self::Proof(args) => proof::run(args, out),
            Self::Verify(args) => verify::run(args, out),
            Self::Keys(args) => keys::run(args, out),
            Self::Nodes(args) => nodes::run(args, out),
            Self::Committee(args) => committee::run(args, out),
            Self::Ledger(args) => ledger::run(args, out),
            Self::Evidence(args) => evidence::run(args, out),
            Self::Recovery(args) => recovery::run(args, out),
            Self::Init(args) => init::run(args, out),
            Self::Backup(args) => backup::run(args, out),
            Self::Restore(args) => restore::run(args, out),
            Self::Vouch(args) => vouch::run(args, out),
            Self::Upgrade(args) => upgrade::run(args, out),
            Self::Postgres(args) => postgres::run(args, out),
            Self::Evm(args) => evm::run(args, out),
            Self::Connector(args) => connector::run(args, out),
            Self::Replica(args) => replica::run(args, out),
            Self::Agent(args) => agent::run(args, out),
            Self::Validator(args) => validator::run(args),
            Self::Relayer(args) => relayer::run(args),
            Self::Archive(args) => archive::run(args),
            Self::Database(args) => database::run(args),
            Self::Bench(_) | Self::Load(_) | Self::Audit(_) => harness::run(),
            Self::Completions(args) => completions::run(args, out),
        }
    }
}
