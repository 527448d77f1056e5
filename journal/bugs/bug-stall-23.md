# A link that was dead in one direction stopped a ledger for 20 s (stall-23)

**How it showed.** A tester of the fix of ledger-6 had a proxy drop all that the replicas sent on their established links. The next payment took 20 s, where links that are dead in both directions cost 1.5 s.

**Cause.** That fix has a link's receiver send heartbeats, so that a sender on a narrow link does not take its own queue for a failure. They went on although nothing arrived.

**Fix.** The heartbeats stop after three seconds in which the connection has received nothing, so the sender dials again within five. Stopping at once was rejected, because a narrow link may need over a second for one TLS record.

**Test.** `governors/link_dead_in_one_direction.py`, which failed without the fix.

**Cost.** A link between replicas that carries less than about 30 kbit/s is taken for dead. So is an idle one whose delay has grown by over a second since it was dialled, which a tester saw as 72 to 96 redials and no harm to a payment.
