# wclient-3: sealers without their node said "not yet" of a final message

**Who found it.** An outside check of the clients.

**How it showed.** With the sealers cut off from their node, `send` called a message final, and its status and proof got 404.

**Cause.** A quorum's newest header counted as the ledger's newest. But a chain's blocks are final, and its users see them, before they are sealed.

**Fix.** A denial waits for a read of the node that began after the question and reached the newest final block. After two seconds it is "cannot tell".
A client asks for that with `reads_chain` in `LatestHeader` before it denies that a message was sent. A sealer does it itself before it denies a receipt.

**What was rejected.** An agent confirms its lease before every read of its state. The same rule for sealers would withhold sealed receipts, and `health`'s figures, whenever the node is slow or away.

**Test.** `testing/regressions/evm/sealers_cut_off.py`, whose three questions all got 404 before.

**Cost.** A denial waits for the sealer's next poll, which comes every 50 ms, and adds no request to the node. While the node is away, the stage of a message that waits for the chain is `unknown`.
A sealer of an earlier release ignores the new field. A node that answers, but is itself behind its chain, is still believed.
