# A local chain that was stopped under load came back broken

**Found by** CI. `archive/kills.py` failed in about one run of fifty with "waited 120 s for up", and every sealer said "the chain's node is incomplete: it gave 274 of 296 events". At 300 messages a second, 3 of 8 stops failed.

**Cause.** `up` and `nodes stop` sent SIGTERM to anvil while it mined. Its save reads the blocks first and the state later, so it kept the state of a block without that block. The sealers were right to refuse, and only `--fresh` helped.

Two more bugs had the same mistake, of taking another program's save on trust:

- A stop during a start lost the chain. The start had taken the saved file away, and anvil saves nothing until it has loaded it.
- anvil also saves once a minute unless it is told otherwise, which we did not know. So a chain that was killed after its first minute was not refused, as the docs say, but went back to older blocks.

**Fix.** A stop first waits until anvil answers, and ends its mining by the clock. It then asks for two blocks, which wait for the one in progress, and repeats that until no other block has come between. Only then is anvil signalled. Its periodic save is turned off.
A pause of half a second had worked in 74 stops, but a block can take longer.

**Cost.** A stop adds two blocks, which take in the pending transactions, and some milliseconds. An anvil that is signalled by something other than `up` is still not halted first.

**Tests.** `evm/stops_of_a_local_chain.py` stops the node, and then the network, inside a block that takes over a second, and then during a start. Without the fix the sender's nonce is 1, and its transaction has no receipt. With `--killed` it kills the chain after a minute.
