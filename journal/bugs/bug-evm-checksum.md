# Python and the faucet paid an address whose checksum is wrong

**How it showed.** An outside check of the clients paid a chain's address with a wrong EIP-55 checksum. The commands refused it. Python's `pay` and the HTTP faucet paid it.

**Cause.** Only the commands checked the checksum. The other two passed an address on as opaque bytes.

**Fix.** Both check it before signing, if the destination is a chain. The faucet shares `verify_checksum` with the commands. Python also checks it for a ledger that it has not discovered yet.
SQL takes an address as bytes, which have no case, so an application must check its text first.

**Test.** `testing/regressions/evm/wrong_checksum.py`, and `test_an_address_in_mixed_case_needs_its_checksum` in the Python client.

**Cost.** The Python client has 30 lines of Keccak-256, which spare its users a fourth dependency.
