# Sending to a chain

Behind a proxy that behaves as geth and Besu do, eight ordinary situations stopped a lane or the ledger. They had three causes: retries counted blocks, a nonce was never given up, and a refusal was repeated unchanged.

| part | rule | where |
| --- | --- | --- |
| a nonce | Its transaction is offered again, outbid or cancelled, by the clock. The decision is a function without requests. | `account/slot.rs` |
| a lane | Each refusal or cancellation halves the next delivery, and each success doubles it. One message is also tried with the node's estimate. | `courier/batch.rs` |
| a node | 16 requests at once. Each 429 doubles their spacing. A timeout drops every connection. | `transport.rs` |
| a chain | One that mines only on demand gets empty transactions until the sealer's posts are final. It is told from a slow one by the least time between its blocks. | `finality.rs` |

**No error's text is read.** After a refusal the node is asked whether it has the transaction, and for the account's balance. The cause of any other refusal does not matter, since a smaller or cheaper transaction is the only remedy.

**Nothing can be paid twice by it.** Every version of a transaction, and its cancellation, have one nonce. The gateway's cursor makes a second delivery harmless. `send` does not use it: a client's transaction is never replaced.

**Rejected.**
- Raising fees by the clock alone, every few seconds. On a chain with 12 s between blocks, every transaction would be outbid by itself.
- Outbidding the last cancellation. On a halted chain the fee would grow without a bound, and be paid when that returns.
- Taking a chain's pace from how long the last transaction waited. One transaction that an outage held up for a minute would then have stopped the ledger for two more.
- An empty note whenever finality is late. On a public chain that is one in every block.
- A longer queue for each lane, or an account for each. One refused delivery takes no nonce, and one that is lost holds the others for about three seconds.

**Measured**, on anvil with a block each second, behind proxies. Before, the first five stood for all of the 60 to 90 s that were watched.

| situation | a payment arrives after |
| --- | --- |
| 14 notices of 32 KiB wait | 2.2 s |
| a lost request, on a chain that mines on demand | 0.1 s |
| 230 transfers wait, under a cap of one coin on a transaction's fee | 3.3 s |
| a limit of 10 requests a second, with `poll_ms = 1000` | 2.7 s. An idle sealer makes 7 a second, and made 22. |
| 80 connections, among 64 ledgers | The sealer starts, with 17. |
| every open connection goes silent | 21 s, and 62 s before |

`evm/unruly_node.py` plays eleven faults of 6 s each under about 70 payments a second. On seeds 1 to 3 every lane moved within 3.1 s of each heal, and the chain's logs held each payment once.
Its first three plays failed. In two, the chain's own clients went through the proxy by mistake, and died of its faults. In one of those a lane also stood for 12 s, on a machine whose disk was stalled, and it did not say which. The third did not record its first payment.

**Not tried: a real geth, Besu or reth.** Their rules are imitated from their documents. A slow request still costs one timeout of 20 s, which is over the promised ten.
