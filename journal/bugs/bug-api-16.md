# api-16: a Rust client's waiting calls stopped its other lanes (with api-17)

**Found by.** An outside check of `5a7d5a61`.

**How it showed.** Sixteen deferred calls of `Client::send` stopped that client's other sends. Three hundred of `Client::receipt` on a paused lane cut it off from the destination.

**Cause.** Each waiting call held a stream to every replica, and a connection has only so many.

**Fix.** Deferred transactions take turns of a second with eight sessions, and a new one starts at once. All waits for a ledger's receipts share one stream of headers.

**Test.** `testing/e2e/tests/waiting_calls.rs`. It replaces the two scripts, which each built a Rust program.

**Cost, and what remains.** Among n deferred calls, one may be tried again only after n / 8 seconds. A `Session` has no such limit. Each stream of notices still holds a stream of its own.
