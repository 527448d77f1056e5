# The contracts for EVM chains

## Problem

A chain must verify deliveries itself, within 24,576 bytes of code for each contract, and log enough that the Rust can rebuild its lanes.
In a batch of 100, a call was to cost at most 14,000 gas, and a transfer 25,000, or 43,000 to a new address. A prototype of the payment path had measured 11,500, 20,500 and 37,600.
It had bodies of version 1, and no checks of their form, no partial deliveries, no claims and no outcomes in its log.

[evm-contracts.md](../../docs/reference/evm-contracts.md) has the rules, the method and the final figures.

## The floor

The precompiles take 158,000 gas for a certificate of 27 of 40: 102,900 for the pairing, 47,600 to map to G2, and 4,875 to subtract the 13 absent keys. With the transaction and cold storage, a delivery has about 310,000 of fixed cost.
Each call then needs about 1,600 for its calldata, 1,100 to log it, 400 for two hashes and 2,000 in its recipient. So about 8,200 of a call in a batch of 100 cannot be avoided.
Most of the rest is Solidity's own stack traffic and bounds checks, spread thinly.

## Choices

**The wire bytes are the argument.** `deliver` takes a delivery as the Rust encodes it, and logs it as it came. With ABI structures there would be a second encoding to keep in step.
The price is that every byte must be verified, or a courier could log something that no sealer can decode. A test flips each bit in turn.

**One slot for each outbound message.** It holds the root of the largest perfect subtree that ends there, so the root of any size needs no proof. That is what stops sealers from minting through invented refunds.
It costs 22,100 gas a send, and is why a send is dearer than Hyperlane's, whose tree reuses 32 slots. The same peaks in memory give each refusal's root and the head after a partial delivery, without hashing twice.

**Only an account without code delivers.** Outcomes are final, so whoever controls the surroundings of a call can have it refused, and a token bridge then loses the transfer.
Checking the gas closes one way. A contract could still deliver from inside the recipient's own reentrancy lock, or at the limit of the call stack on a chain with a huge gas limit. One check closes both, and costs couriers the use of a multicall.

**A frame for each call.** ERC-7786 has the gateway revert if the recipient gives a wrong answer. Reverting the delivery would block the lane, and going on would refuse a message whose effects stay.
The first draft did the latter. Now the gateway delegates to a small contract that can revert by itself, for about 500 gas.

**Actions are a second piece of code.** The gateway came to 27,137 bytes. Delegating the calls of actions to a contract of their own left 21,969, and the proxy no longer has those functions at all.

**First caps are implicit.** Opening a lane stores one default, and a generation number stands for "none was set". With a slot for each lane and asset, neither opening a lane nor an adoption would fit in a block at 1,024 assets.

## Each change's gain

Gas for each message in a batch of 100.

| step | call | transfer | refusal |
| --- | --- | --- | --- |
| first version, in plain Solidity | 17,002 | 26,028 | 45,680 |
| hash bodies from the calldata, split lists with one check, encode `receiveMessage` in place, and add keys in place | 15,069 | 25,017 | 44,723 |
| compile the test's recipient with the optimiser. This changes the measurement, and not the contracts | 14,670 | 25,017 | 44,723 |
| no bounds checks on peaks, and SHA-256 without a copy | 14,352 | 24,700 | 44,027 |
| skip a message's own bound on gas while gas is ample, and the look-up of reopened leaves while there are none | 13,931 | 24,393 | 43,720 |

The changes within a row were not measured apart. Installing a committee fell from 1,672,856 to 1,546,190 in the second step, which also replaced the comparison of every pair of keys with a hash table.

## What failed

- The optimiser's `runs` is no lever: 600 saved 25 gas a call, and 2,000 saved 88 and exceeded the limit on code.
- A build that used OpenZeppelin's `Arrays.unsafeMemoryAccess` had 25,307 bytes, and the next, without it, 21,851. The likely cause is assembly that is not marked memory-safe, which restricts the optimiser in the whole contract.
- A refusal was meant to cost at most 43,000, and at first cost 43,743. Hashing its leaf without a copy gave 43,472, the same for its salt with unchecked counters 43,028, and one bounds check less 42,947.
- A lost race for 100 was meant to cost at most 300,000, and costs 340,880. That is exactly the floor of EIP-7623 for its calldata, which grew with the bodies of version 2. No contract can lower it.
- The call meets its target by 45 gas, on a short lane. The longer proofs of an old lane will exceed it slightly.
