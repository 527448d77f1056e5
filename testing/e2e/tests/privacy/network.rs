//! A private network of three ledgers, in which london and frankfurt pay each other.
//!
//! Each caller has a folder with `network.toml` and its own `client.key`, and nothing else.

use std::fs;
use std::process::Command;

use tidewater_deploy::{NetworkDir, Shape};
use tidewater_postgres::ServerPrograms;

use crate::driver::{LONG_TIMEOUT, Up, Workspace, eventually, free_run_of_ports};

pub const REFERENCE: &str = "invoice-of-the-merger";
/// In minor units.
pub const AMOUNT: u64 = 73_519_246;
/// The callers that may read nothing of those payments. The courier may relay only to new-york.
pub const OUTSIDERS: [&str; 6] =
    ["anonymous", "stranger", "validator", "new-york", "new-york-replica", "courier"];

pub struct PrivateNetwork {
    pub up: Up,
    pub workspace: Workspace,
}

/// The payments from london and from frankfurt.
pub struct Payments {
    pub sequences: [u64; 2],
    /// The hash of london's transaction, in hexadecimal.
    pub transaction: String,
}

impl PrivateNetwork {
    pub fn start() -> Self {
        let workspace = Workspace::new();
        let folders = || OUTSIDERS.iter().chain(&["london", "frankfurt", "relayer"]);
        folders().for_each(|it| fs::create_dir(workspace.path(it)).unwrap());
        let [london, frankfurt, new_york, courier, _] =
            ["london", "frankfurt", "new-york", "courier", "stranger"].map(|it| {
                workspace.run(&format!("keys new {it}/client.key"))["public_key"].clone()
            });
        let topology = format!(
            "accounts = 300
             single_copy = true
             [[host]]
             name = 'local'
             address = '127.0.0.1'
             first_port = {}
             nodes = ['ledger/0/0..3', 'ledger/1/0', 'database/1', 'ledger/2/0..3', 'validator/0..3', 'relayer/0', 'archive/0']
             [ledger.0]
             readers = [{london}]
             relayers.new-york = [{courier}]
             [ledger.1]
             kind = 'postgres'
             readers = [{frankfurt}]
             relayers.new-york = [{courier}]
             [ledger.2]
             readers = [{new_york}]
             relayers = {{ london = [{courier}], frankfurt = [{courier}] }}",
            free_run_of_ports(Shape { ledgers: 3, validators: 4, relayers: 1, ..Shape::default() })
        );
        fs::write(workspace.path("topology.toml"), topology).unwrap();
        workspace.run("init topology.toml");
        let copy = |from: &str, to: String| {
            fs::copy(workspace.path(".tidewater").join(from), workspace.path(to)).unwrap();
        };
        folders().for_each(|it| copy("network.toml", format!("{it}/network.toml")));
        let nodes = [
            ("validator-0", "validator"),
            ("ledger-2-0", "new-york-replica"),
            ("relayer-0", "relayer"),
        ];
        for (node, folder) in nodes {
            copy(&format!("hosts/local/keys/{node}.identity.key"), format!("{folder}/client.key"));
        }
        workspace.run("keys export london/1 payer.key");
        Self { up: workspace.up("--http 127.0.0.1:0 --http-open"), workspace }
    }

    pub fn folder(&self, caller: &str) -> NetworkDir {
        NetworkDir::open(self.workspace.path(caller)).unwrap()
    }

    /// Pays from london with only london's keys, and returns the result once it has its receipt.
    pub fn pay_from_london(&self, to: &str) -> serde_json::Value {
        self.workspace.run(&format!(
            "send transfer --from london/1 --to {to} --amount 735192.46 --reference {REFERENCE} \
             --key payer.key --wait {LONG_TIMEOUT} --dir london"
        ))
    }

    pub fn pay_both_ways(&self) -> Payments {
        let sent = self.pay_from_london("frankfurt/7");
        let last_part = |key: &str| sent[key].as_str().unwrap().rsplit('/').next().unwrap();
        let pay =
            format!("ledger.pay('back', '7', 'london', '1', 'EUR', 735192.46, '{REFERENCE}')");
        eventually(|| self.sql(&format!("select {pay} > 0")) == "t");
        eventually(|| self.sql("select status from tidewater.sends") == "delivered");
        let back = self.sql("select sequence from tidewater.sends");
        let sequences = [last_part("message"), &back].map(|it| it.parse().unwrap());
        Payments { sequences, transaction: last_part("transaction").into() }
    }

    fn sql(&self, statement: &str) -> String {
        let url =
            self.up.ready["ledgers"]["databases"]["frankfurt"]["application"].as_str().unwrap();
        let mut psql = Command::new(ServerPrograms::find().unwrap().path("psql"));
        let output = psql.args([url, "-XAtc", statement]).output().unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap().trim().into()
    }
}

/// Whether `shown` holds the payments' reference or amount, as bytes, in hexadecimal or as a decimal.
pub fn has_a_secret(shown: &[u8]) -> bool {
    let secrets = [REFERENCE.as_bytes(), &AMOUNT.to_be_bytes(), b"735192.46"];
    let has = |secret: &[u8]| shown.windows(secret.len()).any(|it| it == secret);
    secrets.iter().any(|it| has(it) || has(hex::encode(it).as_bytes()))
}
