# A Byzantine replica filled its peers' disks and logs (ledger-10, ledger-14)

An independent review of the replica found both.

**Blocks that are never decided (ledger-10).** In each of its views a leader showed one replica a padded twin of its block. That replica stored 248 MB in 10 s, because
only executed blocks were charged as waste. A leader is now also charged for each stored proposal that loses its height: in full if another block of the same view is
decided, and for a quarter otherwise, since an honest leader's view can fail too. The test is `a_leader_cannot_fill_a_disk_with_blocks_that_are_never_decided`.
The cost is that an honest leader whose largest blocks fail many times in a row loses a few seconds of its turns. That was not measured.

**The log (ledger-14).** One byte of junk on the engine's channels gave 12,000 warnings a second, two for each message. The replica's own line is gone. The engine's line
remains, but a peer that exceeds a burst of 100 violations is not heard by the engine until it is back to one a second, for at most 5 s. The test is
`a_peer_cannot_fill_a_replicas_log`. An honest replica with an old disk may thus be ignored for some seconds.
