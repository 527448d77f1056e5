//! A small in-memory ledger that embeds a [`Host`]. It has balances, and no contracts or keys.

use std::collections::BTreeMap;

use tidewater_host::budget::{Cost, OverLimit};
use tidewater_host::*;
use tidewater_protocol::{Digest, Encode, LimitChange, MessageId, Submission, VerifyError};

/// The relay's state and the ledger's own. A real ledger stores both in one transaction.
#[derive(Clone)]
pub struct MemoryLedger {
    pub host: Host,
    pub accounts: Accounts,
}

#[derive(Clone)]
pub struct Accounts {
    /// By account, then by asset.
    pub balances: Vec<Vec<u128>>,
    pub notices: BTreeMap<MessageId, Vec<u8>>,
}

/// One input of a block.
#[derive(Clone)]
pub enum Input {
    /// Messages from an account that the ledger has authenticated.
    Send(AccountId, Vec<SendRequest>),
    /// A submission from a relayer.
    Submission(Box<Submission>),
}

impl From<Submission> for Input {
    fn from(submission: Submission) -> Self {
        Self::Submission(submission.into())
    }
}

/// The ledger's own event: the result of a send.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sent(pub Result<Vec<SequenceRange>, SendFailure>);

impl Encode for Sent {
    fn encode(&self, out: &mut Vec<u8>) {
        self.0.as_ref().ok().encode(out);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SendFailure {
    #[error(transparent)]
    Invalid(#[from] InvalidSend),
    #[error(transparent)]
    TryLater(#[from] OverLimit),
    #[error(transparent)]
    Failed(#[from] SendError),
    #[error("the balance is too low")]
    Overdraft,
}

impl MemoryLedger {
    /// A ledger with this many `accounts`, each with an `opening` balance of every asset.
    pub fn new(config: HostConfig, accounts: usize, opening: u128) -> Self {
        let balances = vec![vec![opening; config.genesis.register.asset_count()]; accounts];
        Self { host: Host::new(config), accounts: Accounts { balances, notices: BTreeMap::new() } }
    }

    /// Executes the next block.
    pub fn execute(
        &mut self,
        time_ms: u64,
        checkpoint: bool,
        inputs: &[Input],
    ) -> BlockOutput<Sent> {
        // The block's digest covers its parent's digest and its inputs.
        let mut contents = Vec::new();
        (self.host.header().block, time_ms).encode(&mut contents);
        // This example keeps nothing secret. A real ledger draws a seed at random for each block.
        let mut block = self.host.begin_block(time_ms, Some(Digest::default()));
        // Key proofs come first, so that no other input is judged by a retired key.
        let mut inputs = Vec::from_iter(inputs);
        inputs.sort_by_key(|input| !matches!(input, Input::Submission(it) if matches!(**it, Submission::KeyProof(_))));
        for input in inputs {
            match input {
                Input::Send(from, requests) => {
                    (0u8, from, requests).encode(&mut contents);
                    let result = self.accounts.send(*from, requests, &mut block);
                    block.record_transaction(Sent(result));
                }
                Input::Submission(submission) => {
                    (1u8, submission.id()).encode(&mut contents);
                    // An invalid submission changes nothing, so the block goes on.
                    _ = block.apply(submission, &mut self.accounts, &mut UncachedVerifier);
                }
            }
        }
        let output = block.finish(Digest::of(&contents), checkpoint);
        // The block may have added assets to the register.
        let assets = self.host.register().asset_count();
        self.accounts.balances.iter_mut().for_each(|balances| balances.resize(assets, 0));
        output
    }
}

impl Accounts {
    /// The account with this address. On this ledger, an address is a number in decimal digits.
    fn index(&self, address: &[u8]) -> Option<usize> {
        AccountId::from_address(address)
            .map(AccountId::index)
            .filter(|it| *it < self.balances.len())
    }

    fn send(
        &mut self,
        from: AccountId,
        requests: &[SendRequest],
        block: &mut BlockExecution<Sent>,
    ) -> Result<Vec<SequenceRange>, SendFailure> {
        requests.iter().try_for_each(|request| block.config().check_send(request))?;
        let costs = send_costs(block.config().ledger, Cost::default(), requests);
        let permit = block.admit(from, &costs)?;
        let mut balances = self.balances[from.index()].clone();
        let sequences = block.send(permit, &from.address(), requests, |asset, total| {
            let left = balances[asset.index()].checked_sub(total);
            balances[asset.index()] = left.ok_or(SendFailure::Overdraft)?;
            Ok::<_, SendFailure>(())
        })?;
        self.balances[from.index()] = balances;
        Ok(sequences)
    }
}

impl Ledger for Accounts {
    type Writes = ();

    fn recipient(&self, address: &[u8]) -> Option<Recipient> {
        self.index(address).map(|_| Recipient::Account)
    }

    // Only a contract's sponsor is asked for, and this ledger has no contracts.
    fn sponsor(&self, _: &[u8]) -> AccountId {
        AccountId(0)
    }

    fn credit(&mut self, to: &[u8], asset: AssetId, amount: u128) -> Result<(), MessageError> {
        let account = self.index(to).ok_or(MessageError::UnknownRecipient)?;
        let balance = &mut self.balances[account][asset.index()];
        *balance = balance.checked_add(amount).ok_or(MessageError::Overflow)?;
        Ok(())
    }

    fn store_notice(&mut self, id: MessageId, body: &Body) {
        self.notices.insert(id, body.content.data().to_vec());
    }

    // No recipient is a contract, so the host never makes a call.
    fn call(&self, _: Call) -> (u32, Result<CallOutput<()>, MessageError>) {
        (0, Err(MessageError::WrongRecipient))
    }

    fn commit_call(&mut self, _: &[u8], (): ()) {}

    fn check_limit_change(&self, change: &LimitChange) -> Result<(), VerifyError> {
        let Some((asset, to, amount)) = change.payment() else { return Ok(()) };
        let balance = self.index(&to).map(|account| self.balances[account][asset.index()]);
        let fits = balance.is_some_and(|balance| balance.checked_add(amount).is_some());
        fits.then_some(()).ok_or(VerifyError::InvalidPayee)
    }

    // Users cannot add state to this ledger, so it has no quotas.
    fn set_quota(&mut self, _: AccountId, _: u64) {}
}
