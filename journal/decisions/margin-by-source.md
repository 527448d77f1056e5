# A margin of validators for each source

**Problem.** `health` kept its margin when f or fewer validators kept up with a ledger, although that ledger's lanes stood.

**What does not work.** Counting every lag against its validator. A captured ledger can show the gateway a block that it shows to no validator, and would then raise an alert for each of them and for the whole network. `one_ledger_cannot_make_the_validators_look_behind` forbids that.

**Decision.** Counting is apart from blaming. Each source has its own margin, which counts the validators that keep up with it, whoever is at fault. `tidewater health` reports the least of those.
The network's margin leaves out only a ledger with which no validator keeps up, as it leaves out one that is down. A validator is still called stuck only if more than f others keep up.

**Cost.** A captured ledger with one colluding validator can take the network's margin below zero. It needed f + 1 before. The margins by source show which ledger it is.
