# Slow HTTP/2 frames from one peer held every lane (stall-4, stall-5, stall-7, stall-8)

**How it showed.** An independent review of stalls sent HTTP/2 headers that take about 50 ns a byte to decode. Lanes stood for up to 59 s when one replica sent them to the validators (stall-4),
for 45 s when 13 validators sent them to the relayer (stall-5), for 29 s when a stranger sent them to one validator (stall-7), and for 18 s when 21 listed keys did (stall-8).

**Causes.**

- Processor time is charged after each poll of a connection, and the peer decided how long a poll took: it read until Tokio's budget ended, which is about 640 KB or 34 ms.
- All connections to one ledger had one account, so the honest replicas' waited for the faulty one's debt. Connections to validators had no account at all.
- `Sign` dialled the source from its caller's thread. A stranger could so move a validator's connections to the public's thread, and then flood that.

**Fix.**

- Both ends of every connection stop reading 250 µs after a poll's first read (`support/net/src/short_polls.rs`). The check lies below TLS, so it covers handshakes and TLS's own messages too. Writes go on.
- A frame is decoded at once, so one that is not data and exceeds 16 KiB closes the connection. No header list of that size was accepted before. No connection is closed for how many control frames it sends.
- A dialer's limit is a pool in which each node has its own account, and a node pays for its handshakes. A relayer has one core for its connections to validators, a validator and a gateway half a core, and a replica or an agent a quarter.
  A relayer also reads each replica's results on that replica's account. Commands, clients and a gateway's connections to replicas have short polls, and no limit.
- Reading a request or a reply yields after 128 frames.
- `Sign` works on the validator's own runtime.

**Tests.** The tests of `short_polls` count the slow frames that one poll decodes, at each end. The four scripts in `testing/regressions/stall` run in CI at a small size, and at the first size with `--full`.
They now also send frames of just under 16 KiB, since the long ones alone would only close the connection.

**Cost.** One reading of the clock for each read from a socket, and a yield every 250 µs on a busy connection. A node that floods still costs its victim the whole of the pool that the honest ones leave unused.

**Rejected on the way.** A socket that yields once after so many bytes is not enough, because hyper tries it again within the same poll whenever it has found a request. Using up Tokio's budget would also stop the writes, and with them the answers to pings.
