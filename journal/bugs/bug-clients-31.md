# clients-31: `send` paid and exited with 1, or ended without a word

**How it showed.** With its output on a full disk, `send` paid and exited with 1. Ended by SIGTERM after signing, it printed nothing, so no later run could recognise its payment. An independent test of the fix of [clients-10](bug-clients-10.md) found it.

**Cause.** Only the errors of sending itself carried the advice.

**Fix.** Once a command has signed, SIGINT and SIGTERM print the advice and exit with 3. So does any error after the transaction is final. A repeat of `deploy` or `keys open` without its salt says that it cannot tell.

**Test.** `send_ends_abruptly.py`.

**Cost.** None. SIGKILL still leaves no advice: a script that must survive it gives `--nonce` itself.
