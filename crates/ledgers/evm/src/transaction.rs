//! Transactions, their fees (EIP-1559) and their signatures.

use alloy::consensus::{SignableTransaction, TxEip1559, TxEnvelope};
use alloy::eips::Encodable2718;
use alloy::primitives::{Address, B256, Bytes, U256};
use alloy::signers::SignerSync;
use alloy::sol_types::SolCall;

use crate::key::AccountKey;

/// A replacement offers at most so many times the market's fees.
const MOST_OVER_MARKET: u128 = 8;
const EMPTY_TRANSACTION_GAS: u64 = 21_000;

/// A call or a creation, without its nonce and fees.
#[derive(Clone, Debug)]
pub struct Transaction {
    /// The account to call, or `None` to create a contract.
    pub to: Option<Address>,
    /// The calldata, or the contract's creation code.
    pub input: Bytes,
    /// The gas limit.
    pub gas: u64,
}

/// What a transaction offers for each unit of gas, in wei.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fees {
    /// The most in all.
    pub max: u128,
    /// The most above the base fee.
    pub tip: u128,
}

/// A signed transaction.
#[derive(Clone, Debug)]
pub struct Signed {
    /// Its hash.
    pub hash: B256,
    /// Its encoding (EIP-2718).
    pub bytes: Bytes,
    /// The most that its gas can cost, in wei.
    pub cost: U256,
}

impl Transaction {
    /// A call of the contract at `to`.
    pub fn call(to: Address, call: &impl SolCall, gas: u64) -> Self {
        Self { to: Some(to), input: call.abi_encode().into(), gas }
    }

    /// A transaction of `account` that only uses a nonce, and causes a block.
    pub fn empty(account: Address) -> Self {
        Self { to: Some(account), input: Bytes::new(), gas: EMPTY_TRANSACTION_GAS }
    }

    /// Signs it. The same arguments always give the same bytes.
    pub fn sign(&self, key: &AccountKey, chain_id: u64, nonce: u64, fees: Fees) -> Signed {
        let unsigned = TxEip1559 {
            chain_id,
            nonce,
            gas_limit: self.gas,
            max_fee_per_gas: fees.max,
            max_priority_fee_per_gas: fees.tip,
            to: self.to.into(),
            value: U256::ZERO,
            access_list: Default::default(),
            input: self.input.clone(),
        };
        let signature = key.0.sign_hash_sync(&unsigned.signature_hash());
        let signed = unsigned.into_signed(signature.expect("a local key signs any hash"));
        let (hash, cost) = (*signed.hash(), U256::from(fees.max) * U256::from(self.gas));
        Signed { hash, bytes: TxEnvelope::from(signed).encoded_2718().into(), cost }
    }
}

impl Fees {
    /// The fees of a replacement: an eighth more, since nodes ask for a tenth, and at least the
    /// `market`'s. They stop rising far above the market, where the fee is not what holds it up.
    pub(crate) fn raised(self, market: Self) -> Self {
        let raise = |fee: u128, least| fee.saturating_add(fee.div_ceil(8)).max(least);
        let raised = Self { max: raise(self.max, market.max), tip: raise(self.tip, market.tip) };
        if raised.max <= market.max.saturating_mul(MOST_OVER_MARKET) { raised } else { self }
    }

    /// Fees that replace these however high they are, and even if gas is free.
    pub(crate) fn outbid(self, market: Self) -> Self {
        let raise = |fee: u128, least| fee.saturating_add(fee / 8 + 1).max(least);
        Self { max: raise(self.max, market.max), tip: raise(self.tip, market.tip) }
    }

    pub(crate) fn times(self, factor: u128) -> Self {
        Self { max: self.max.saturating_mul(factor), tip: self.tip.saturating_mul(factor) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replacements_outbid_each_other_up_to_a_bound_and_free_gas_stays_free() {
        let market = Fees { max: 100, tip: 1 };
        assert_eq!(market.raised(market), Fees { max: 113, tip: 2 });
        assert_eq!(market.raised(Fees { max: 500, tip: 7 }), Fees { max: 500, tip: 7 });
        let last = (0..100).fold(market, |fees, _| fees.raised(market));
        assert!((700..=800).contains(&last.max));
        assert_eq!(Fees::default().raised(Fees::default()), Fees::default());
    }
}
