# The SQLite example could not pay most accounts of an EVM chain

**Who found it.** [An outside check with every kind of ledger](../reviews/every-kind.md).

**How it showed.** A payment to `0x...` left with those 42 characters as its recipient. The chain takes only 20 bytes, so it refused and refunded it.

**Cause.** `send` took every recipient as text.

**Fix.** `0x` and hexadecimal digits stand for the bytes that they spell, as [everywhere else](../../docs/reference/ledger.md#addresses).

**Test.** `test_a_recipient_in_hexadecimal_stands_for_its_bytes`, in the example's `tests`, which failed before.

**Cost.** The example does not check an EIP-55 checksum, since Python's standard library has no Keccak.
