# Why fewer rules did not give fewer lines

We expected rules 7 to 9 to take 700 lines off the 40,691 that ship, and rules 1 to 6 another 1,800. The count is 40,831.

| change | lines |
| --- | --- |
| [Validators only sign](../decisions/validators-only-sign.md): their collectors, watchers and the BLS schedule went | -627 |
| [Caps](../decisions/caps.md): held transfers and the rate of value went | -630 |
| [Rotating leaders](../decisions/rotating-leaders.md): detectors, forwarding and the tracking of leaders went | -622 |
| Local proposals, expiring approvals and marked log sectors | +218 |
| [One's own chain of committees](../decisions/own-chain.md), and late handovers | +208 |
| [Evidence without chains](../decisions/evidence-without-chains.md): the history scan went, and offline evidence came | +154 |
| [Budgets](../decisions/budgets.md), with a fair queue and the governors' orders | +166 |
| All else, most of it the fixes after five security reviews, true answers and the gateway's streams | +1,273 |

The lowest count that we saw was about 39,500. The reviews then found 39 working attacks, and their fixes added bounds where there had been none: a share of the processor for each ledger,
a limit on reading again, on bytes without effect in a leader's blocks, and on new seats in a day. Those four are new rules that replace none, so the design's aim was not met there.
A search for public items that nothing uses found none worth a deletion.

The named fields in the three tables of timings fell from 103 to 83. Constants of type `Duration` outside the tests and the harness rose from 70 to 75.

## After the rearrangement, and with real ledgers

| | lines that ship |
| --- | --- |
| before the rearrangement (`bb37105`) | 40,831 |
| after it, with the last fixes for forgeries and narrow links (`eb070b26`) | 42,968 |
| with the register, joins, outcomes, the agent and PostgreSQL (`26dc694f`) | 50,979 |

The rearrangement was meant to add no lines, and the second row is 2,137 higher. Splitting the replica's `Node` into parts cost about 550 lines, and the `host` crate's interface about 280.
We did not attribute the rest. It includes the imports and traits at five new crate boundaries, longer names that wrap more lines, a traffic generator for `up --load`, and those fixes.
The golden vectors did not change. The simulation's counts did, because a killed replica's parts are now [dropped in another order](../decisions/node-wiring.md), and its log has another format.
