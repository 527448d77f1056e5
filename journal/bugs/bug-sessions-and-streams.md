# A session without receipts, a stream that stays behind, and a measure that blamed a validator

## A session got no receipts on a private network

**How it showed.** It was a known issue: with a bank's own key, a Rust `Session` reported acceptances and then nothing.

**Cause.** It asked every ledger for whole blocks, which a private destination refuses, and a stream retries in silence.

**Fix.** If a destination has shown no block when the first message is sent there, the session asks for that source's lane. The headers still show every lane's cursor, so what an excerpt leaves out is looked up.
A refusal of something that it waits for becomes the event `Unreadable`, which `Client::send` now uses too. We did not choose the lane from the network file's `[access]` tables, because a client's copy may be stale.

**Test.** `a_session_gets_its_receipts_from_private_ledgers_or_is_told_to_list_its_key`. A key that belongs to two sources has none.

## Returning validators seemed to take 16 s (S15)

The measure was at fault. A validator that returns cannot sign for a frozen source, and counted as behind until that source came back. `catch_up_s` now leaves out a ledger that has no sound replica.
With a validator killed from second 1 to 5 and a ledger paused from 3 to 17, it gave 12.3 s before and 1.35 s after, in one run each.
A second reader found it as strict, except that a ledger which is cut off only from relayers is left out too.

## Streams of receipts stay behind after an overload (S13)

**How it showed.** Three ledgers and seven validators ran on two crowded cores, were offered three times their capacity, and then a fifth of it. The streams were still 58 to 95 s late a minute afterwards.

**Cause.** The gateways had no listed key, so their queries shared one thread with the load. Each receipt of a reply waited for its own turn there, and a reply ended after 250 ms. It held about five receipts, of a possible 32.

**Change.** A turn now reads receipts for up to 2 ms. One turn for all 32 was rejected, since nothing may hold that thread for long.

**The first comparison showed nothing.** Both builds ran side by side on a machine with a load average of 350, took over a minute to start, and met their time limit with streams 64 to 95 s late.
