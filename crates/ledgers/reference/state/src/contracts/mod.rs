//! WebAssembly contracts (contracts.md).
//!
//! A contract can use its own storage and send one message. It has no access to any balance, cursor
//! or committee. Its time, memory and storage are bounded, and a failed call changes nothing.

mod engine_failure;
mod imports;
mod instance;
mod prices;
mod program;
mod storage;
mod validation;

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use tidewater_protocol::{DecodeError, Encode, Reader};

pub(crate) use imports::CallContext;
pub use prices::deploy_fuel;
pub(crate) use program::Program;
pub use program::{MAX_CODE, assemble};
pub(crate) use storage::Draft;
use storage::Storage;
pub use validation::InvalidContract;

use crate::AccountId;

/// A deployed contract.
#[derive(Clone)]
pub struct Contract {
    /// The account that deployed the contract. Only this account may remove it.
    pub(crate) owner: AccountId,
    pub(crate) program: Arc<Program>,
    pub(crate) storage: Storage,
}

impl Contract {
    /// The contract's WebAssembly module.
    pub fn code(&self) -> &Bytes {
        &self.program.code
    }

    /// The bytes that the contract takes of its sponsor's quota.
    pub(crate) fn state_bytes(&self) -> u64 {
        self.program.memory_bytes + self.storage.size()
    }

    /// The value that the contract has stored under `key`.
    pub fn get(&self, key: &[u8]) -> Option<&Bytes> {
        self.storage.get(key)
    }
}

#[derive(Clone, Default)]
pub(crate) struct Contracts(BTreeMap<AccountId, Contract>);

impl Contracts {
    pub fn install(&mut self, account: AccountId, owner: AccountId, program: Program) {
        let (program, storage) = (Arc::new(program), Storage::default());
        self.0.insert(account, Contract { owner, program, storage });
    }

    /// Removes a contract, if `owner` deployed it.
    pub fn remove(&mut self, account: AccountId, owner: AccountId) -> Option<Contract> {
        self.get(account).filter(|contract| contract.owner == owner)?;
        self.0.remove(&account)
    }

    pub fn get(&self, account: AccountId) -> Option<&Contract> {
        self.0.get(&account)
    }

    pub fn get_mut(&mut self, account: AccountId) -> Option<&mut Contract> {
        self.0.get_mut(&account)
    }

    pub fn save(&self, out: &mut Vec<u8>) {
        let contracts = self.0.iter().map(|(account, contract)| {
            (account, contract.owner, contract.code(), Vec::from_iter(contract.storage.pairs()))
        });
        Vec::from_iter(contracts).encode(out);
    }

    pub fn load(reader: &mut Reader) -> Result<Self, DecodeError> {
        let mut contracts = BTreeMap::new();
        for (account, owner, code, pairs) in
            reader.read::<Vec<(_, _, Bytes, Vec<(Bytes, Bytes)>)>>()?
        {
            let program = Program::compile(&code).map_err(|_| DecodeError::Invalid("contract"))?;
            // The bytes are copied, so that one small value does not keep the whole snapshot in
            // memory.
            let copy = |bytes: Bytes| Bytes::copy_from_slice(&bytes);
            let storage = pairs.into_iter().map(|(key, value)| (copy(key), copy(value))).collect();
            contracts.insert(account, Contract { owner, program: Arc::new(program), storage });
        }
        Ok(Self(contracts))
    }
}
