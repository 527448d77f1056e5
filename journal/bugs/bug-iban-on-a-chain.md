# A payment to an IBAN on an EVM chain was delivered to nobody

**Found by.** A tour of `2fe935e7` as a bank would use it.

**How it showed.** SQL, Python and the faucet paid `london/AT611904300234573201`. The payment was "delivered" to the address of the IBAN's own 20 bytes, which nobody owns.

**Cause.** A body holds only an address's bytes, and the gateway took any 20 for an account. Austria, Bosnia, Estonia, Kazakhstan, Kosovo, Lithuania and Luxembourg have IBANs of that length, and other text can have it too.

**Fix.** The gateway refuses an address that looks like text, unless it has code or has sent a message. Refunds, replies and a claim's own account are exempt. `evm upgrade` installs that code on a deployed chain.
The commands no longer take `007` or `+7` for a chain's genesis account 7, and `limits pay-out --to` takes only `0x...` on a chain.

| option | why not |
| --- | --- |
| Check in each client | A contract, a connector or a signed transaction has no client of ours. |
| Tag each address with its kind | It changes the signed bytes of every message, and each sender must still set the tag. |
| Refuse in the sealers' host | The contracts have paid by then, and a sealer must replay the earlier deliveries as they were. The host is unchanged. |
| Refuse only valid IBANs | It misses mistyped ones, names and domestic numbers. |

**Tests.** `TextAddresses.t.sol`, and `addresses/iban_on_a_chain.py` in `testing/regressions`.

**Cost.** One random address in about five million looks like text. Payments to it are refunded until it has sent one message, which may be an empty notice. Value that was delivered to text before the upgrade stays there.
The check costs a transfer about 250 gas, which took a refusal past its limit of 43,000. Optimizing the contracts for 800 runs in place of 200 won that back, for 630 more bytes of code.
