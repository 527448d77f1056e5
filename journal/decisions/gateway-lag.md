# Why the gateway's reads fell behind

An outside check saw streams 237 s behind a healthy ledger, and a client that never learnt its transactions' outcomes. On loopback neither happens.
[`experiments/gateway-lag/run.py`](../../experiments/gateway-lag/run.py) puts a round trip between a gateway and two ledgers, and shows two causes.
The machine was overloaded in all these runs, each was run once, and the figures show only a direction.

## A stream read one receipt in each round trip

The first guess was the outage, or the replica that was cut off. Neither is needed. A busy lane makes a receipt for each block, and a stream asked for them one after another.
Where that takes longer than a block, it falls behind for good, and ends in 410 when it reaches the retention.

| round trip of 30 ms; the gateway hears nothing from second 10 to 40 | lag at 10 s | at 45 s | at 75 s |
| --- | --- | --- | --- |
| `68bfe55`, 60 payments a second | 0.2 s | 4.8 s | 10.5 s |
| with pages of receipts | 0.1 s | 3.2 s | 0.1 s |
| `68bfe55`, and 4,000 a second from others | 5.9 s | 40.5 s | 57.3 s |
| with pages of receipts | 0.1 s | 27.2 s | 0.1 s |

A lookup can now bring the lane's next 32 receipts. Following whole blocks would have sent each stream every transaction's entry, and parallel lookups would have had to guess
where receipts begin. The replica stops adding receipts after 250 ms. That timer replaces none: without it a busy replica's page would outlast the caller's deadline, every time.

## An overloaded queue cancelled its own work

With a round trip of 120 ms, one mute replica in each ledger and 130 payments a second, the long polls needed more than their 32 places. When the queue was as long as their
`wait_ms`, each lookup was cancelled soon after it began, and queued again. Answers fell from about 120 a second to 55, and after 75 s 3,600 polls were waiting. Streams shared that queue.

Now a lookup that has its place is finished, and a request that has none after 32 s is refused. That limit replaces the second lookup at the end of a wait. There are 128 places, and
streams have their own. In the same run 64 polls were waiting at that time, and never more than 600 in a sample; by then the script itself no longer kept up with its rate.

## What remains

A status costs dozens of requests to replicas and validators. In the last run the gateway served 30 to 120 a second and refused the rest, and the clients' retries
delayed streams by up to 7 s. That is the gateway's capacity, which nothing here raises. The outside check's own setup was not run again.
