//! A chain that the test runs itself, and that charges for gas.

use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::process::{Child, Command};

use serde_json::{Value, json};
use tidewater_deploy::JoiningLedger;
use tidewater_evm::{ChainFile, Finality, Node};
use tokio::runtime::Runtime;

use crate::driver::eventually;

pub const CHAIN_ID: u64 = 2027;

/// Dropping it ends anvil.
pub struct TestChain {
    anvil: Child,
    pub address: SocketAddr,
    pub node: Node,
    pub runtime: Runtime,
}

pub fn free_port() -> u16 {
    JoiningLedger::local_placements(1).unwrap()[0].listen.port()
}

impl TestChain {
    pub fn start(flags: &str) -> Self {
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, free_port()));
        let flags = format!(
            "--quiet --prune-history 256 --threads 2 --chain-id {CHAIN_ID} --port {} {flags}",
            address.port()
        );
        let anvil = Command::new("anvil").args(flags.split_whitespace()).spawn().unwrap();
        let file = ChainFile {
            finality: Finality::Latest,
            ..ChainFile::new(format!("http://{address}"), CHAIN_ID)
        };
        let chain = Self {
            anvil,
            address,
            node: Node::new(file).unwrap(),
            runtime: Runtime::new().unwrap(),
        };
        eventually(|| TcpStream::connect(address).is_ok());
        chain
    }

    pub fn ask(&self, method: &'static str, params: Value) -> Value {
        self.runtime.block_on(self.node.request(method, params)).unwrap()
    }

    pub fn fund(&self, account: impl ToString) {
        self.ask("anvil_setBalance", json!([account.to_string(), "0xffffffffffffffffffff"]));
    }
}

impl Drop for TestChain {
    fn drop(&mut self) {
        _ = self.anvil.kill();
        _ = self.anvil.wait();
    }
}
