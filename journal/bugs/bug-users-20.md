# A relayer on a narrow link never delivered large notices (users-20)

**How it showed.** A tester of the fix of users-5 gave a relayer 10 Mbit/s to its source. Twelve notices of 1 MiB, and the payment behind them, still waited after 90 s.

**Cause.** A read was lost whole after 5 s. Four were open at once, each was hedged, and the retransmission timer asked for the same messages again, so none ended. Only the number of messages in a read shrank, and that was already one.

**Fix.** It has three parts, none of which acts while reads take under a second.

- The number of a lane's open reads halves after one that took 3 s, and grows again after each that took under a second.
- A retransmission does not repeat a slow read that is still open.
- The deadline of a read for delivery is renewed, for up to ten minutes, while replies are arriving from f + 1 replicas, or from one while another is left to ask. Byzantine replicas alone therefore cannot keep it open.
  Every other request keeps its 5 s, so a captured source cannot hold a monitor or a gateway for longer.

**Tests.** `plain/narrow_relayer.py`, also with one notice at 1.2 Mbit/s. Both failed without the fix. `backlog.rs` has a unit test for each of the first two parts.

**Cost.** A very slow read is still hedged, so such a link may carry a message once from each replica. We kept that, since the first replica may be the slow one. A captured source can hold a read of its own lanes for ten minutes.
