//! An ordinary host over balances in memory, whose addresses are those of an EVM chain.

use std::collections::HashMap;

use tidewater_evm::Block;
use tidewater_host::budget::Cost;
use tidewater_host::*;
use tidewater_protocol::{
    Delivery, Digest, LimitChange, MessageBatch, MessageId, Submission, VerifyError,
};

pub struct PlainLedger {
    pub host: Host,
    pub balances: Balances,
}

pub struct Balances(pub HashMap<(Vec<u8>, AssetId), u128>);

impl PlainLedger {
    /// Applies a delivery in a block like the chain's `block`, and returns what that sent.
    pub fn deliver(&mut self, block: &Block, delivery: Delivery) -> Vec<MessageBatch> {
        let mut execution = begin(&mut self.host, block);
        let applied = execution.apply(
            &Submission::Delivery(delivery),
            &mut self.balances,
            &mut UncachedVerifier,
        );
        assert_eq!(applied, Ok(true));
        execution.finish(Digest::default(), true).sent
    }

    /// Makes a send in a block like the chain's `block`. Nothing is sent if the balance is too low.
    pub fn send(&mut self, block: &Block, from: &[u8], request: SendRequest) -> Vec<MessageBatch> {
        let (mut execution, requests) = (begin(&mut self.host, block), [request]);
        let costs = send_costs(execution.config().ledger, Cost::default(), &requests);
        let permit = execution.admit(AccountId(0), &costs).unwrap();
        _ = execution.send(
            permit,
            &AccountAddress::new(from).unwrap(),
            &requests,
            |asset, total| {
                let balance = self.balances.0.entry((from.into(), asset)).or_default();
                *balance =
                    balance.checked_sub(total).ok_or(anyhow::anyhow!("the balance is too low"))?;
                anyhow::Ok(())
            },
        );
        execution.finish(Digest::default(), true).sent
    }
}

/// The contracts derive their salts from the parent's hash.
fn begin<'a>(host: &'a mut Host, block: &Block) -> BlockExecution<'a, u8> {
    host.begin_block(block.timestamp * 1000, Some(Digest(block.parent_hash.0)))
}

impl Ledger for Balances {
    type Writes = ();

    fn recipient(&self, address: &[u8]) -> Option<Recipient> {
        (address.len() == 20 && address != [0; 20]).then_some(Recipient::Account)
    }

    fn credit(&mut self, to: &[u8], asset: AssetId, amount: u128) -> Result<(), MessageError> {
        self.recipient(to).ok_or(MessageError::UnknownRecipient)?;
        *self.0.entry((to.into(), asset)).or_default() += amount;
        Ok(())
    }

    fn sponsor(&self, _: &[u8]) -> AccountId {
        AccountId(0)
    }

    fn store_notice(&mut self, _: MessageId, _: &Body) {}

    fn call(&self, _: Call) -> (u32, Result<CallOutput<()>, MessageError>) {
        (0, Err(MessageError::WrongRecipient))
    }

    fn commit_call(&mut self, _: &[u8], (): ()) {}

    fn check_limit_change(&self, _: &LimitChange) -> Result<(), VerifyError> {
        Ok(())
    }

    fn set_quota(&mut self, _: AccountId, _: u64) {}
}
