# The transport: gRPC, with our own dialling and our own door

## The problem

Three needs came straight from the fault list, and a stock gRPC set-up meets none of them.

- A silent partition must cost nothing once it heals. TCP sends a lost SYN again after 1, 3 and 7 s, and gRPC's standard back-off grows to two minutes.
- Thirteen validators may be dead for ever, and everybody keeps calling them. That must stay cheap.
- Anybody may connect, since relayers hold no keys. A stranger must not be able to exhaust memory, nor to keep an honest stranger out.

## What we chose

`tonic` generates the stubs and frames the messages, but its `transport` feature is off. `Channel` (about 120 lines) and `serve` sit directly on `hyper` and `rustls`.

| question | choice | not chosen (reasoned about, not built) |
| --- | --- | --- |
| Who is a node? | its Ed25519 key, pinned in TLS 1.3; the certificate is only an envelope | an authority: one more party to trust, and a wrong clock would cut links. Raw public keys: neater, but most gRPC libraries cannot speak them |
| When is a link dead? | no byte, and no progress of a blocked write, for 1.5 s and a round trip; a ping after 0.5 s of quiet | the HTTP/2 ping timeout: a ping queues behind a large block, so a busy link would look dead |
| How to redial? | a fresh TCP attempt every 200 ms while the older ones go on; one TLS handshake for the winner | a short connect timeout: it never succeeds on a link whose round trip is longer. Overlapping whole handshakes: a paused node would wake to thousands |
| Who is refused when full? | nobody: the newcomer gets in, and one connection of the same group and the greediest address is closed | a plain cap, which the attacker fills first |
| How is memory bounded? | one count of the bytes that each connection holds, summed for each known identity and for all strangers | small windows and messages: 1,024 connections of 128 calls of 16 MiB is no bound, and a window that is one would starve a long link |

When strangers hold too many bytes, the connection closed is the one that has been over its share for longest, because an honest sender's bytes move on and a hoarder's do not.

## What it costs

`cargo run --release -p tidewater-wire --example link_costs`: one run, loopback, both ends on one thread, on a shared 32-core machine whose load average was about 100.

| | |
| --- | --- |
| a 200-byte frame, from queue to inbox | 6.9 µs |
| frames of 64 KiB / 4 MiB, one at a time | 1,693 / 540 MB/s |
| an idle connection, both ends | 111 µs of CPU a second |
| calling a peer that refuses | 355 µs of CPU a second |

So 27 validators that each call 13 dead ones spend an eighth of a core between them. We have not looked into why large frames are slower.

After a silent partition healed, the first frame arrived in 3 to 203 ms (20 runs of `a_link_notices_a_silent_partition_and_resumes_after_it`, with a clock added).
A real link adds three round trips: TCP, TLS, and the call.

## What we got wrong

- The first meter released a request's bytes once its message was whole. But the decoder's buffer keeps the size of the largest message until the call ends, so a stranger could
  have pinned 16 MiB for each call by sending one whole message and then nothing. It was found by reading, not by a failure. A call is now charged its largest message for as long as it lasts.
- The silence limit was first a constant, under which a link with a round trip above a second would have been dropped for ever. It now includes the round trip that the dial measured.

## Limits

- Strangers who share an address with an honest relayer, as all do on one machine, can make it reconnect now and then. They cannot keep it out.
- Handshakes are bounded in number, not in rate: a flood of them costs CPU.
- `ring` has no post-quantum key exchange. Nothing that the promises rest on is secret in transit.
