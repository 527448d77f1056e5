# uclient-6: the repeat of a delivered `send` from a chain exited with 1

**How it showed.** An overloaded node answered with the JSON-RPC error "request timed out". The first run exited with 3, and was delivered. Its repeat with `--nonce` and `--salt` exited with 1, which says that nothing was paid.

**Who found it.** An outside check of the clients and connectors.

**Cause.** Only a node that could not be reached left a repeat undecided.

**Fix.** So does one that refuses a request, lacks the data, answers with something invalid, or is on another chain.

**Test.** `uclient_6_repeat_from_a_chain_fails_for_paid.py`.

**Cost and limits.** A first run with `--nonce` exits with 3 in those cases too. By reading, a repeat still exits with 1 if its node lacks the waiting transaction, and the call would now revert or lacks gas.
