# A stranger's penalties stopped a relayer at the same address (stall-41)

**How it showed.** A tester of the fix of stall-9 sent 200 tiny false deliveries from an unlisted relayer's own address, as from behind one NAT. The lane stood for 17 s, which it had not before that fix.

**Cause.** That fix gives an address one place in the intake. A caller kept it while it served its penalty of 100 ms.

**Fix.** The place is given up when the check ends.

**Test.** `stall/penalty_holds_the_address.py`, which failed without the fix.

**Cost.** None that we know of.
