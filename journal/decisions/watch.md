> **Partly superseded** by [evidence-without-chains.md](evidence-without-chains.md).

# How a relayer finds a forged certificate

**The problem.** A quorum that lies need not publish two votes. It can sign one false checkpoint in private and show it to
one destination, at any height, while the honest relayer is down. Vote streams never see that, so the watch starts from what
destinations accepted.

**Comparing, not verifying.** Destinations report each certificate that they accept. Verifying them all would cost a pairing
each, about a millisecond, some hundreds of times a second. The relayer already holds the source's newest headers, so a true
certificate is cleared by comparing bytes. Only one that differs, or has no header after 300 ms, is verified and inquired into.

**Which evidence.** Two certificates convict even if the source has forked, and a finality proof does not, so a true certificate
is tried first: the one at the same height, then the newest. Waiting for one would delay the freeze, so a contradiction with
finality is filed at once, and the suspect stays until a second certificate convicts it too. Across heights the proof is a lane
that shrank, or one true message read at the forged lane's end. A forgery far in the future that makes a lane huge needs the
forged message itself, which is fetched from the destination's block.

**While it was away.** Three ways to look back were weighed, by arithmetic only, at 20,000 messages a second:

| | cost for each second missed | |
| --- | --- | --- |
| Ask for the newest accepted certificate | nothing | the next true delivery hides the forgery |
| Read whole blocks | about 9 MB | sees everything |
| Read blocks' entries, which name the head that each delivery came under | about 1 MB | chosen; a block is fetched only if a head is not the source's |

Entries are covered by the finality proof, so no replica can hide one. The height reached is kept in a file, and a relayer
without it starts at the oldest block that is left.

**What it cannot see.** A certificate for a height to come that only adds to idle lanes contradicts nothing until one of
them grows. Two more blind spots were closed later: see [strangers.md](strangers.md).

**Passing it on.** A piece is kept only if it names somebody new, or on stronger grounds. The first version synced each piece
before it looked at the next. In `fork.toml`, on a shared and busy machine, pieces were logged 25 to 100 ms apart, with those
against 30 single validators in the same queue as those that freeze. Now a piece is offered to the ledgers while it is synced.
