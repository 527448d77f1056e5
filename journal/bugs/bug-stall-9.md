# One address stopped a relayer without a listed key (stall-9)

**How it showed.** In an independent review of stalls, a stranger kept 200 connections to each replica, each with a true certificate and 190,000 false messages. The oldest honest message had waited 52 s, and the queue was still growing.

**Cause.** The public's submissions are verified one at a time. Each connection had a place in that queue, and nobody was charged for the check.

**Fix.** An address has one place for each reputation, however many connections it has. Each check is charged to the address, in a pool of half a core, and an address that is in debt waits before it joins the queue.
The review proposed one reputation for each address. It stays with the connection, so that one invalid submission does not penalize everybody behind a NAT.

**Tests.** `testing/regressions/stall/one_address_starves_unlisted_relayer.py`, in which the longest wait is now 2 s, and `an_address_gains_no_place_in_the_intake_by_connecting_again`.
The stranger used to share the relayer's loopback address, and now has its own. So changed, the script still failed without the fix.

**Cost.** A relayer without a listed key has half a core of each replica for its checks, where it had one.

**Limits.** Nothing tells a relayer that has just connected from a stranger at the same address, and a flood from many addresses still needs a listed relayer, as the README says.
