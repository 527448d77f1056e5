# governors-20: a candidate with an IPv6 address listened only on IPv4

**How it showed.** After `committee candidate validator/4 --address [::1]:1500` and a change of committee, nobody could reach the newcomer. A tester of the governors' procedures found it. `ledger candidate` shares the code.

**Cause.** Every address other than `127.0.0.1` was given the listener `0.0.0.0`.

**Fix.** An IPv6 literal listens on `::`, as in a topology file, and `::1` listens on `::1`. A host name still listens on IPv4.

**Test.** `ipv6_candidate.py`.

**Cost.** None. The operator of a candidate that was made earlier must edit its `listen`.
