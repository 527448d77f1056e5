# api-7, record-6, lead-5: a delivered payment that a restore lost was called displaced

**How it showed.** A check of the clients, recorded plays and a review of the design each found a part. Until the adoption of its source's restore, `/receipt` called a delivered payment `displaced`, and said "not yet" of one that could never come. Afterwards Python's `wait` raised `Displaced`.
By reading, Rust's `Client::receipt` did the same, or waited for ever.

**Cause.** Each caller decided a message's fate for itself. The resolver took the source's "no such number" for a forgery, and looked for a loss only after the adoption. Python dropped "number reused". A Rust sender never asked its source.

**Fix.** One pure function, `Facts::fate`, decides from what the two ledgers show, and callers only gather that. "Displaced" and "pending" need the source's word that it has not lost the message.
`vectors/fates.json` has all 50 cases. Python has the same function, and passes them too. It also sees a reused number in the proved bytes, whatever the gateway says.

**Test.** In `testing/regressions`, `api/api_7_delivered_called_displaced.py`, `record/record_6_lost_message_displaced.py` and `lead/lead_5_python_calls_delivered_displaced.py`.
In the Rust client, `a_message_that_its_source_has_lost_is_neither_displaced_nor_awaited`.

**Cost.** "Not applied yet" asks for the source's era, at most once a second, and waits up to a second for a silent source. If the source stays silent, and neither ledger has shown a recovery, the answer is still "not yet".

**What remains.** A `Session` keeps no bytes, and so cannot ask about a message whose history is gone. It says nothing false, but can wait for ever.
