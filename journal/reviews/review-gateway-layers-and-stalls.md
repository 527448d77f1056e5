# The gateway's one layer, Python's `follow`, and two stalls

**The gateway's changes lost no guard. Two ways in which an archive can stand still were forced and mended. No cause of the late streams was found.**

## The gateway

We read `baac258d`, `b611119c`, `bb3d3fce` and `7be94b24`, and changed nothing.

- The one layer covers every route and both fallbacks, in the old order: host, token, register, and then permits and deadline. A refusal keeps its status and its `WWW-Authenticate`. No layer had a metric or a check of the origin.
- A lookup's timers belong to the main runtime. The lookups' threads are joined when `serve` is dropped, which is before those timers stop.
- The sized buffers hold the same bytes, and a batch's answer keeps its content type.

## `follow` at a number that was passed over

By reading, it raised `OtherEra` through an honest gateway, which calls a true receipt false. It now raises `recovered` and names the number, as `wait` does for an id. `api/python_follow_takes_a_replaced_receipt.py` demands that.
It still cannot give that number's outcome, since a kept receipt and a replaced one look alike. That needs a proof of the number's bytes under a present header, which no route is sure to give.

## The archive that stood still

A replica's page of blocks was dropped whole if it did not end. The search for the oldest block asks for one at a time, and so found it kept, while its page was "pruned" again every two seconds.

| the page did not end because | test, in `byzantine_replicas/history.rs` |
| --- | --- |
| The other three had said "pruned", and the hedging delay ran out. [The check](archives-under-faults.md) suspected this. | `blocks_that_only_a_starved_replica_has_are_read_as_far_as_it_shows_them` |
| Each replica's stream stopped at a finality proof that it lacks. | `a_page_ends_before_a_block_that_no_replica_can_prove` |

Before it says "pruned", the client now returns the longest run that any replica has shown. That adds no wait, whereas `Client::exhaustive` opens new connections and waits 5 s for a silent replica.
Both fit the 63 s, but neither is proved to be its cause, and the play was not repeated. By reading, a lane's messages that only one slow replica has can still hold an archive in the same way.

## The late streams

We found no wait in the gateway that explains 10.6 to 11.4 s. Connections are retried within 150 ms without back-off, and lookups after 25 ms. The feed's pause of 5 s holds up no stream, since the newest header is polled too. A stream catches up by 32 receipts in a round trip.
The check counts from the moment at which the processes were spawned. So a receipt that was not streamed before the kill is late by its ledger's whole start, and delivery's p99 was 12.2 s at that time. That is a guess, which the record could settle by the first header after the restart.
