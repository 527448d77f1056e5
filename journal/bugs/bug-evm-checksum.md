# Python and the faucet pay an address whose checksum is wrong (open)

**How it showed.** An outside check of the clients paid a chain's address with a wrong EIP-55 checksum. The commands refused it. Python's `pay` and the HTTP faucet paid it.

**Cause.** Only the commands check the checksum. The other two pass an address on as opaque bytes.

**Fix to try.** Check it before signing, if the destination is a chain. No fix was attempted, for lack of time.

**Script.** `testing/regressions/evm/wrong_checksum.py`.
