//! Sends a message from an account of an EVM ledger, and waits until its block is final.
//!
//! The salt follows the call's arguments, where the gateway does not read it. A transaction has no
//! deadline on this kind of ledger, so one that has left may be mined for as long as its nonce is unused.

use anyhow::{Context, Result, anyhow, bail, ensure};
use tidewater_deploy::NetworkDir;
use tidewater_evm::abi::Gateway;
use tidewater_evm::{
    AccountKey, Address, B256, Error, Node, Receipt, Signed, SolEvent, Transaction, calls,
};
use tidewater_ledger_client::Salt;
use tidewater_ledger_state::{Body, SendRequest};
use tidewater_protocol::{Height, Lane, Message, MessageId, Sequence};
use tokio::time::{sleep, timeout};

use super::Sender;
use crate::connection::POLL_INTERVAL;
use crate::evm_ledger::{self, EvmAccount};
use crate::undecided::Undecided;
use crate::{last_words, names};

/// A message that is final on an EVM ledger.
pub struct SentOnChain {
    pub transaction: B256,
    pub nonce: u64,
    pub height: Height,
    pub message: Message,
}

impl Sender {
    pub async fn send_on_chain(
        &self,
        dir: &NetworkDir,
        from: EvmAccount,
        request: &SendRequest,
    ) -> Result<SentOnChain> {
        ensure!(
            self.deadline.is_none(),
            "a transaction on an EVM chain has no deadline: use --expires-in"
        );
        let (key, node) = (self.chain_key(dir, from)?, evm_ledger::connect(dir, from.ledger).await);
        let unsent = |error: anyhow::Error| match self.nonce {
            Some(nonce) if error.downcast_ref().is_some_and(is_no_answer) => {
                anyhow!(Undecided(format!(
                    "cannot tell whether nonce {nonce} is used: {error}. Repeat this very command"
                )))
            }
            _ => error,
        };
        let node = node.map_err(unsent)?;
        let contracts = node.file().deployed()?;
        let lock = self.lock_account(from.ledger, &from.address, dir).await;
        let salt = self.salt.or(self.nonce.is_none().then(Salt::random));
        let (nonce, signed, doubt) =
            self.sign_call(&node, &key, request, salt).await.map_err(unsent)?;

        let was_used =
            node.mined_nonces(from.address).await.map_err(|it| unsent(it.into()))? > nonce;
        let (transaction, salt_flag) =
            (signed.hash, salt.map(|it| format!(" --salt {it}")).unwrap_or_default());
        let undecided = |cause: &str| {
            anyhow!(Undecided(format!(
                "{cause} whether transaction {transaction} is final, or will be. To learn how it ends, look it \
                 up on the chain, or repeat the command with --nonce {nonce}{salt_flag}: that never pays twice"
            )))
        };
        last_words::set(undecided("interrupted: cannot tell").to_string(), false)?;
        let complaint = match node.broadcast(from.address, &signed).await {
            // A node that answers with an error, such as a timeout, may have taken the transaction.
            Err(error) => format!("{error}, and so "),
            Ok(()) => String::new(),
        };
        drop(lock);
        // An earlier run's transaction has another hash if its fees or its expiry differ.
        let mut earlier = None;
        let settled = timeout(self.timeout, async {
            loop {
                if self.nonce.is_some() {
                    earlier = node.user_of_nonce(from.address, nonce).await.ok().flatten();
                }
                match final_receipt(&node, earlier.as_ref().map_or(transaction, |it| it.0)).await {
                    Ok(Some(receipt)) => return Some(receipt),
                    // A node may show that a nonce has just been used before it serves the receipt.
                    Ok(None) if was_used && earlier.is_none() => return None,
                    _ => sleep(POLL_INTERVAL).await,
                }
            }
        });
        let settled = settled
            .await
            .map_err(|_| undecided(&format!("{complaint}cannot tell after {:?}", self.timeout)))?;
        let receipt = settled.ok_or_else(|| {
            Undecided(format!(
                "nonce {nonce} of {from} is used, and the node does not show by which transaction. It may \
                 be that of an earlier run: look it up on the chain"
            ))
        })?;
        let transaction = receipt.transaction_hash;
        ensure!(
            receipt.is_success(),
            "transaction {transaction} reverted, and had no effect but for its gas{doubt}"
        );

        let logs = receipt.logs.iter().filter(|log| log.address == contracts.gateway);
        let sent = logs.filter_map(|log| Gateway::Sent::decode_log_data(log).ok()).next();
        if let Some((_, input)) = earlier {
            let expiry = sent.as_ref().and_then(|it| Body::parse(&it.body)?.expires_ms);
            let as_then = SendRequest { expires_ms: expiry, ..request.clone() };
            let input_of = |it, salt| salted_call(contracts.gateway, it, salt).input;
            let is_ours = |it| input_of(it, salt) == input;
            if !(is_ours(request) || request.expires_ms.is_some() && is_ours(&as_then)) {
                let used = format!("nonce {nonce} of {from} is used by transaction {transaction}");
                // A repeat may have left out the earlier run's expiry, or its salt.
                let may_be_ours = is_ours(&as_then)
                    || salt.is_none() && input.starts_with(&input_of(&as_then, None));
                ensure!(
                    !may_be_ours,
                    Undecided(format!(
                        "{used}, which sent an equal message with another expiry or salt. This run \
                         cannot tell whether that was an earlier run or another payment. Repeat the \
                         earlier command exactly, with the flags that it printed"
                    ))
                );
                bail!(
                    "{used}, which has other contents or another salt, so this command sent nothing"
                );
            }
        }
        let sent = sent.context("the gateway sent no message")?;
        let lane = Lane { source: from.ledger, destination: request.destination };
        let message = Message {
            id: MessageId { lane, sequence: Sequence(sent.sequence) },
            body: sent.body.0,
        };
        let name = names::message(message.id);
        last_words::set(
            format!("the message is final. Do not send it again: see `tidewater status {name}`"),
            true,
        )?;
        let height = Height(receipt.block_number.saturating_sub(contracts.first_block) + 1);
        Ok(SentOnChain { transaction, nonce, height, message })
    }

    fn chain_key(&self, dir: &NetworkDir, from: EvmAccount) -> Result<AccountKey> {
        let of_faucet = || {
            let number = dir
                .genesis_accounts(from.ledger)
                .ok()?
                .iter()
                .position(|it| *it == from.address)?;
            Some(dir.faucet().ok()?.evm_key(from.ledger, number as u64))
        };
        let key = match &self.key {
            Some(file) => AccountKey::read(file)?,
            None => of_faucet()
                .context("the faucet has no key of that account. Name its key with --key")?,
        };
        ensure!(
            key.address() == from.address,
            "that is the key of {}, and not of {from}",
            key.address()
        );
        Ok(key)
    }

    /// Returns the nonce, the transaction, and the words to add if it reverts.
    ///
    /// Without `--nonce`, a call that would revert costs no gas and no nonce. With it, only the use of
    /// that nonce decides: an earlier run's transaction may have just spent the money, or be mined later.
    async fn sign_call(
        &self,
        node: &Node,
        key: &AccountKey,
        request: &SendRequest,
        salt: Option<Salt>,
    ) -> Result<(u64, Signed, String)> {
        let call = salted_call(node.file().deployed()?.gateway, request, salt);
        let next = node.next_nonce(key.address()).await?;
        let nonce = self.nonce.unwrap_or(next);
        ensure!(
            nonce <= next,
            Undecided(format!(
                "this run sent nothing, because the account's next nonce is {next}. If an earlier run \
                 sent a transaction with nonce {nonce}, that may be mined once the nonces before it are used"
            ))
        );
        let mut doubt = String::new();
        if self.nonce.is_none() {
            node.check_gas(key.address(), call.gas).await?;
            node.simulate(key.address(), &call).await.context("nothing was sent")?;
        } else if nonce == next
            && let Err(why @ Error::Reverted(_)) = node.simulate(key.address(), &call).await
        {
            doubt = format!(". In a simulation, {why}");
        }
        Ok((nonce, call.sign(key, node.file().chain_id, nonce, node.fees().await?), doubt))
    }
}

/// Whether the node has failed to answer for the ledger's chain, and so has said nothing of an earlier run.
fn is_no_answer(error: &Error) -> bool {
    use Error::{Invalid, Missing, Refused, Unreachable, WrongChain};
    matches!(
        error,
        Unreachable { .. } | Refused { .. } | Missing(_) | Invalid(_) | WrongChain { .. }
    )
}

fn salted_call(gateway: Address, request: &SendRequest, salt: Option<Salt>) -> Transaction {
    let mut call = calls::send(gateway, request);
    let salt = salt.map(|it| it.to_string()).unwrap_or_default();
    call.input = [&call.input[..], salt.as_bytes()].concat().into();
    call
}

/// Returns `None` if the transaction is not mined, and otherwise waits until its block is final.
async fn final_receipt(node: &Node, transaction: B256) -> Result<Option<Receipt>, Error> {
    let mut last_final = node.final_block().await?;
    loop {
        match node.receipt(transaction).await? {
            Some(it) if it.block_number > last_final.number => {
                last_final = node.await_final(it.block_number).await?;
            }
            receipt => return Ok(receipt),
        }
    }
}
