# clients-63: the status of a payment on a held lane said that nothing held it up

**How it showed.** A database held a lane because a table was missing. After 15 s, `status` said `in_flight`, "nothing is seen to hold it up". Later it said that no relayer was delivering.

**Who found it.** A tester of the clients and connectors.

**Cause.** A lane's rate is taken over its destination's last 20 blocks. An idle database makes few, so a delivery from long before made the lane seem to move. A lane that stood still was always blamed on the relayers.

**Fix.** A lane with a backlog whose last delivery is five seconds old has the rate 0. If its destination is a database or a connector, the cause is `stalled`, which names both possible reasons and the log that tells them apart.
The agent does not publish its holds, so the gateway cannot tell which it is.

**Test.** `testing/regressions/database/held_lane_status.py`, which saw both wrong causes before.

**Cost.** The API has a new cause. A lane into a database that has no relayer is now `stalled`, and not `relayer`.
