# clients-10, known-11: two commands reported one payment

**How it showed.** A `send` ended in "cannot tell" before its transaction had left. An equal payment then took its nonce, and the first command, repeated as it
advised, reported that payment as its own. The independent review of the clients found it. The project's own documents admitted the other way to the same end
(known-11): two equal commands on two machines signed the same bytes.

**Cause.** Ed25519 is deterministic, so nothing told two equal payments apart, and a repeat recognised its payment by comparing bodies.

**Fix.** Without `--nonce`, a command salts its signature, and its advice prints `--salt` beside the nonce and the deadline. A repeat reports a transaction only if it
can sign those very bytes again, with the expiry that the message shows. The SDK's `Wallet` and the faucet salt every signature, as the Python client already did.
With `--nonce` and no salt, the nonce is the act, and equal commands are one payment.

We then read every piece of advice to repeat something, in the clients, the gateway and their documents:

- Every error of `send` after it has signed now says how to repeat it, or not to. It exits with 3 where the payment may be made, and with 1 otherwise.
- The faucet's 503 said "send it again", which paid again. It now holds the signed transaction, to be posted.
- `proof` and the gateway said "send it again", and now say "the same bytes".
- Python's `faucet` still repeats its request after a 503, which can open a second account on a local network. It costs its caller nothing.

**Tests.** `a_repeated_command_reports_its_own_payment_and_never_an_equal_one`, `two_wallets_that_sign_the_same_payment_are_not_both_told_that_they_paid`
and `other_payment_reported.py`, which now passes on all of the advice.

**Cost.** A script that copies only the nonce and the deadline from the advice, or gives `--nonce` with a relative `--deadline`, is told that an equal payment
exists and that the command cannot tell whose it is. It never pays twice. No format changes: a salted signature verifies like any other.

**What failed.** Random low digits in the deadline would have kept the advice as it was, but give only ten bits.
