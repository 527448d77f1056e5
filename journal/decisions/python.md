# A second verifier, from the documents alone

**The problem.** The specification claims that a verifier can be written from it, and its authors cannot test that:
they know what they meant. So `clients/python` was written from `docs/` and `vectors/`, without reading the Rust.

**What happened.** On its first run it agreed with every golden vector, on the reason for each refusal too, and signed
the very bytes of the example in `ledger.md`. That was with the vectors' case names in view. These had to be guessed or
found by trying the binary, and the documents now say them:

- "`s` is reduced" can be read as "reduce `s`", which accepts malleable signatures. No golden vector would have told.
- What a delivery does after a run of settled numbers, and whether displaced runs may touch.
- The flag bits of an uncompressed BLS signature; a list with no limit; the refusal for a bad consistency proof in evidence.
- The formats of key, proof and evidence files; what `refund` and `call` number; the vectors' `outcome` values.

One gap is left: no document says how the network id follows from `network.toml`. So this client takes an encoded
`Genesis`, from a gateway that its user runs, and cannot start from that file. ([ledger.md](../../docs/reference/ledger.md) has since said how.)

Its tests also found a bug: a gateway hung for good on a ledger's seventeenth transaction (fixed in 2b0c4d5). The first
guess, the handover just before it, was wrong; a plain loop of sends showed the count.

**Ed25519.** The plan was PyNaCl's `verify`. It accepts 0 of ZIP-215's 196 small-order cases, so one faulty replica could
make finality proofs that ledgers accept and this client refuses. A pure Python curve was only considered. libsodium's point
addition takes any encoding, and three doublings clear the cofactor, after which its multiplication works: 196 of 196, and
Wycheproof agrees but for the one non-canonical point that ZIP-215 allows. A finality proof takes 0.9 ms.

**BLS.** py_ecc shares nothing with blst, which is the point, and is slow: 0.37 s for a proof of possession and 0.41 s for a
message proof with 7 validators (CPU time, on a shared machine). For 40 that predicts 15 s before the first proof, once in a
process. Batching would about halve it (reasoned, not measured), at the price of pairing code of our own. Not done: `send`,
`wait` and `follow` never need BLS.

**Nonces** are the time, as on the command line. The gateway's `next_nonce` is unproved, and two threads that fetched the same
one for equal payments would silently make a single transaction. Every failure of `submit` is `Undecided`, even `turned-away`:
it has no proof, and a gateway that said so falsely could otherwise get a payment signed twice.
