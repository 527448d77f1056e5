# Sending to a chain

Behind a proxy that behaves as geth and Besu do, eight ordinary situations stopped a lane or the ledger. They had three causes: retries counted blocks, a nonce was never given up, and a refusal was repeated unchanged.

| part | rule | where |
| --- | --- | --- |
| a nonce | Its transaction is offered again, outbid or cancelled, by the clock. The decision is a function without requests. | `account/slot.rs` |
| a lane | Each refusal or cancellation halves the next delivery, and each success doubles it. One message is also tried with the node's estimate. | `courier/batch.rs` |
| a node | 16 requests at once. Each 429 doubles their spacing. A timeout drops every connection. | `transport.rs` |
| a chain | One that mines only on demand gets empty transactions until the sealer's posts are final. | `finality.rs` |

**No error's text is read.** After a refusal the node is asked whether it has the transaction, and for the account's balance. The cause of any other refusal does not matter, since a smaller or cheaper transaction is the only remedy.

**Nothing can be paid twice by it.** Every version of a transaction, and its cancellation, have one nonce. The gateway's cursor makes a second delivery harmless. `send` does not use it: a client's transaction is never replaced.

**Rejected.**
- Raising fees by the clock alone, every few seconds. On a chain with 12 s between blocks, every transaction would be outbid by itself.
- Outbidding the last cancellation. On a halted chain the fee would grow without a bound, and be paid when that returns.
- An empty note whenever finality is late. On a public chain that is one in every block.
- A longer queue for each lane, or an account for each. One refused delivery takes no nonce, and one that is lost holds the others for about three seconds.
