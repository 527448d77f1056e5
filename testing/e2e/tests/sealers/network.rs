//! A local network of an EVM chain with four sealers, and a reference ledger.

use std::sync::atomic::{AtomicBool, Ordering};

use serde_json::{Value, json};
use tidewater_agent::sealer::{Chain, LaneView};
use tidewater_deploy::NetworkDir;
use tidewater_evm::Node;
use tidewater_evm_sealer::{Config, RpcChain};
use tidewater_net::{NodeName, keyfile};
use tidewater_protocol::{Certificate, Checkpoint, LedgerId, ValidatorIndex, Vote};
use tokio::runtime::Runtime;

use crate::driver::{LONG_TIMEOUT, OPENING_BALANCE, SMALL, Up, Workspace, eur, holds_in_time};

pub const CHAIN: LedgerId = LedgerId(0);
pub const PEER: LedgerId = LedgerId(1);

pub fn sealer(index: u16) -> NodeName {
    NodeName::Replica(CHAIN, index)
}

pub fn vote_key(number: u16) -> String {
    format!(".tidewater/hosts/local/keys/validator-{number}.vote.key")
}

/// The flags with which two governors of `ledger` sign.
pub fn governors(ledger: u16) -> String {
    [0, 1].map(|index| format!("--key .tidewater/faucet/governor-{ledger}-{index}.key")).join(" ")
}

/// The aggregate certificate of the first three validators of genesis.
pub fn certify(workspace: &Workspace, checkpoint: &Checkpoint) -> Certificate {
    let votes = [0, 1, 2].map(|seat| {
        let key = keyfile::read_vote_key(&workspace.path(vote_key(seat))).unwrap();
        Vote::sign(checkpoint.clone(), ValidatorIndex(seat), &key)
    });
    let (dir, votes) = (workspace.network_dir(), votes.iter().map(|it| (it.signer, &it.signature)));
    Certificate::from_votes(checkpoint.clone(), &dir.network().genesis().committee, votes).unwrap()
}

pub struct Network {
    _up: Up,
    pub runtime: Runtime,
    pub dir: NetworkDir,
    pub workspace: Workspace,
}

impl Network {
    pub fn start() -> Self {
        let workspace = Workspace::new();
        let _up = workspace.up(&format!("{SMALL} --kinds evm --rules 2 --recovery-delay 0"));
        Self { _up, runtime: small_runtime(), dir: workspace.network_dir(), workspace }
    }

    pub fn node(&self) -> Node {
        Node::new(self.dir.chain_file(CHAIN).unwrap()).unwrap()
    }

    /// The chain, with the account of a sealer or of the owner.
    pub fn chain_of(&self, name: NodeName) -> RpcChain {
        let _there = self.runtime.enter();
        RpcChain::new(self.node(), self.dir.account_key(name).unwrap()).unwrap()
    }

    pub fn config(&self, index: u16) -> Config {
        Config::load(&self.workspace.host().config(sealer(index))).unwrap()
    }

    /// Removes a sealer's cache.
    pub fn remove_store(&self, index: u16) {
        _ = std::fs::remove_file(self.config(index).data.join("sealer.store"));
    }

    /// Leaves a sealer nothing but its keys and its configuration.
    pub fn wipe(&self, index: u16) {
        let Config { node, data, .. } = self.config(index);
        for extension in ["last-signed", "last-signed.mark"] {
            std::fs::remove_file(node.key.with_extension(extension)).unwrap();
        }
        std::fs::remove_dir_all(data).unwrap();
    }

    /// The contracts' state for the reference ledger.
    pub fn lane(&self) -> LaneView {
        let chain = self.chain_of(NodeName::Chain(CHAIN));
        let read = async { chain.lanes(chain.final_block().await?, &[PEER]).await };
        self.runtime.block_on(read).unwrap().remove(0)
    }

    /// Pays between the accounts 5 of two ledgers, and returns the message's id.
    pub fn pay(&self, from: u16, to: u16, cents: u64) -> String {
        let line = format!("send transfer --from {from}/5 --to {to}/5 --amount {}", eur(cents));
        self.workspace.run(&format!("{line} {LONG_TIMEOUT}"))["message"].as_str().unwrap().into()
    }

    #[track_caller]
    pub fn await_applied(&self, message: &str) {
        self.workspace.wait_for(&format!("status {message}"), "/stage", "applied");
    }

    /// Pays a cent out of the chain and ten into it, and returns the ids once both are applied.
    #[track_caller]
    pub fn pay_both_ways(&self) -> [String; 2] {
        let messages = [self.pay(0, 1, 1), self.pay(1, 0, 10)];
        self.await_applied(&messages[0]);
        self.await_applied(&messages[1]);
        messages
    }

    /// Waits until `account` has so many cents more than it opened with.
    #[track_caller]
    pub fn await_gain(&self, account: &str, cents: i64) {
        let expected = eur(OPENING_BALANCE.strict_add_signed(cents));
        self.workspace.wait_for(&format!("balance {account}"), "/balances/EUR", expected);
    }

    #[track_caller]
    pub fn assert_no_evidence(&self) {
        assert_eq!(self.workspace.definite("evidence list", |_| false)["evidence"], json!([]));
    }

    /// Waits until one action waits for the owner, and returns it.
    #[track_caller]
    pub fn await_action(&self) -> Value {
        self.workspace.wait_for("evm actions 0", "/actions/0/approved", false);
        let listed = self.workspace.run("evm actions 0");
        assert_eq!(listed["actions"].as_array().unwrap().len(), 1, "{listed:#}");
        listed["actions"][0].clone()
    }

    /// Does `work` while the owner of the chain of `ledger` approves every action.
    pub fn with_approval<T>(&self, ledger: u16, work: impl FnOnce() -> T) -> T {
        let (is_done, line) = (AtomicBool::new(false), format!("evm approve {ledger} --all"));
        let approve = || {
            self.workspace.attempt(&line);
            is_done.load(Ordering::Relaxed)
        };
        std::thread::scope(|scope| {
            scope.spawn(|| holds_in_time(approve));
            let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(work));
            is_done.store(true, Ordering::Relaxed);
            result.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }

    pub fn log(&self, name: NodeName) -> String {
        std::fs::read_to_string(self.workspace.host().log(name)).unwrap_or_default()
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        for name in self.workspace.host().nodes().into_iter().filter(|_| std::thread::panicking()) {
            let log = self.log(name);
            eprintln!(
                "--- {name}\n{}",
                &log[log.floor_char_boundary(log.len().saturating_sub(2000))..]
            );
        }
    }
}

pub fn small_runtime() -> Runtime {
    tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap()
}
