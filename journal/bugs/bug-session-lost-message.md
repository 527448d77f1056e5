# A Rust `Session` and `Client::blocks` could wait for ever

**Who found them.** Outside checks, which listed both as known issues.

| how it showed | cause | fix |
| --- | --- | --- |
| A message that a restore had lost got no event. | A session looked a message up only once its destination had applied that number, and the source could then prove nothing about the lost lane head. | When a source begins an era, the session asks where each awaited lane stood at that start. Later messages, and those of an abandoned era, get `ReceiptTooOld`. So does one whose number the session is given again. |
| `Client::blocks` was silent for an unlisted key. | A stream retried a refusal like any other failure. | After two seconds without a block it asks, and ends if f + 1 replicas refuse the key. `check_readable` gives the reason. |

**Tests.** `testing/e2e/tests/restored_session.rs` and `a_stream_of_blocks_ends_for_an_unlisted_key`, which both failed before, and two tests in `session/receipts.rs`.

**Cost.** One read for each awaited lane after a recovery, and one every two seconds for a silent stream. A program that opens a stream before its key is listed must open it again.
A stream of results would carry the reason, but would break every program that uses it.
