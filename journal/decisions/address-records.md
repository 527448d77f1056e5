# Finding a node that has moved

**The problem.** A founder's address was in every copy of `network.toml`, and a newcomer's in the change that admitted it. Moving a replica meant editing and restarting every node that dials it, and a ledger that had joined could not move at all.
[Rules 2](../../docs/reference/protocol.md#addresses) define a signed record, and left open how it travels. Only the chosen option was built. The counts are for 512 replicas and 100 validators.

| option | cost while nobody moves | verdict |
| --- | --- | --- |
| Gossip on a timer | 612 handshakes in each period, and about ten periods for a move to spread | No. Nothing else in an idle network polls. |
| In the replies of existing calls | none | No. The replica that has moved is the one that does not reply, and four services would each carry records. |
| In a change of committee | none | No. One operator's move would need 67 others. |
| **The mover pushes to every node, and a failed dial asks four** | none while every node answers | Chosen. A move costs 611 calls, once for each start of the node. |

The price is paid during an outage: each relayer or gateway that dials a dead node makes five handshakes every 2 s, and each node every 64 s.

**The look-up is inside the dial**, so no caller knows of it: channels, streams and the consensus mesh reconnect as they always did.
A client's dials wait only for its first look-up, since a command may dial once. If all waited, a dead replica would fail slowly, and every failover would slow down.

**Nodes dial only the announced address.** Trying the old one first would let its next owner forward the connection, and then throttle it.
Clients do try their file's address first, because it may be the public's listener, which no record names.

**The record's time is signed anew in each round.** A counter would need a file that must never be lost or restored.
