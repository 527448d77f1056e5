# Addresses, amounts and what a home has locked

**Summary.** A body now has a version, opaque addresses of up to 64 bytes, a 32-bit asset and a 128-bit amount. A parsed body borrows its addresses, so
applying a message still allocates nothing. What an asset's home has locked is derived from its positions. One module converts between minor units and
the text that people read.

## The problem

An account was a 64-bit number, which cannot hold an IBAN or an EVM address. A 64-bit amount holds 18 tokens of 18 decimals. Every ledger minted on
receipt, although a real asset has one issuer that can only release what was paid in. Commands printed "250 of asset 0".

## The choices

The alternatives below were weighed on paper, and none was built.

**Addresses.** `Body` borrows two slices of the delivery. `AccountAddress`, for requests and orders, is 65 bytes inline. Putting that type in `Body` too would
have copied 130 bytes at every parse, and a message is parsed several times. Heap addresses would have allocated twice for each message. Fixed 32-byte addresses, as
Hyperlane has, are too short for the longest IBANs, and would be hashed in full for every message. A transfer between six-digit accounts grew from 28 to 37 bytes.

The reference ledger's address of an account is its number in decimal digits. Eight big-endian bytes would parse faster, but a user of another ledger could not
type them. A leading zero is refused, so that each number has one address. Genesis may add names, which are looked up only if the address is not a number.

**Amounts.** The field has 128 bits, but a source sends less than 2⁹⁶, which was already the limit of a cap. Positions are signed 128-bit sums, so they need that
headroom. A forged refund above the limit is malformed, so that one message cannot saturate a suspense account. The host accepts a transfer of zero, which is harmless,
and the commands, the gateway and the Python client refuse it as a likely mistake.

**Locked value.** Each send lowers a position and each credit raises one, so the locked amount is the opening amount less the sum of the positions. A stored counter
would have been a second record of the same fact, in every snapshot and in the connector's records. The derived value costs one addition for each ledger, and only for a
credit at the asset's home. A ledger that joins opens with none of the existing assets, because no home has locked anything for it.

**Text.** `protocol/src/units.rs` has all parsing and formatting, with integer arithmetic only. JSON amounts are decimal strings in the asset's units. Strings of minor
units were the alternative, but then "1250" and "12.50" would both be valid and differ a hundredfold. For the same reason the faucet refuses a JSON number. Ids in JSON stay
numeric, because those are what proofs contain. The commands keep the register in a process-wide variable for printing, so that it is not passed to every `Display`.

## What it costs

The `execute` benchmark applies 4.1 million transfers a second on one core, with 333,334 accounts and signatures already verified. That is one short run of a
test build (`opt-level = 1`) on an overloaded machine, so it is a lower bound. It was not compared with the old format, and the main job was not timed for this change alone.

A captured ledger can drain a home's locked value up to its cap, after which honest transfers to the home may be refused and refunded. Before, it could mint the same
amount. Errors and log lines that replicas produce, node names such as `ledger/1/0`, and metric labels still have numbers and minor units.
