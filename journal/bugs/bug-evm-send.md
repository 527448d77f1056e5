# evm-send: `send` from a chain called a payment refused that was made

**How it showed.** An outside check of the clients found it. A node took a transaction and answered "request timed out", and `send` exited with 1, so a second run paid twice.
And with `--expires-in`, or after a change of fees, the printed repeat of an undecided `send` could never tell.

**Cause.** Every error of JSON-RPC was taken for a refusal, and a repeat looked only for the hash of its own transaction.

**Fix.** After any error but a lack of gas, `send` waits for the receipt. A repeat finds the transaction that used its nonce, and compares the inputs, with that transaction's expiry.

**Test.** `testing/regressions/evm/repeated_send.py`.

**Cost.** A real refusal now ends with 3 after `--timeout`. If the node has pruned the state since the first run, a repeat with other fees still cannot tell.
