> **Partly superseded** by [disputes-and-time.md](disputes-and-time.md).

# The rules of evidence

**The problem.** The design lists five kinds of evidence, and fixes that none may name an honest validator. Nothing
here was settled by measurement: each rule comes from a story in which a looser one goes wrong, and each story is a
test in `crates/proof/tests/proof`.

**One shape.** A type for each kind would repeat the checks on signatures and handovers five times. Instead evidence
is two attestations (a vote, a certificate or a finality proof) and one of four clashes. Who is named follows
from who signed both.

**Only within one epoch and committee.** It is tempting to convict any key that signed two checkpoints at one height.
But let the source fork, and the governors recover on one branch with some of the same validators. They now
rightly sign heights that they signed on the other. Worse, a finality proof from the abandoned branch would convict the
whole new committee and freeze the lane again. So both attestations must name the same epoch *and* committee: the
number alone will not do, since a forged handover makes a second committee with that number. Nothing is lost for
certificates at one height, because the search walks back through their handovers to a committee that signed
twice.

**Divergence is two prefixes.** The obvious proof that lanes differ is two leaves at one index. That needs a forged
message, and a watcher may have only the certificate. Two roots for the same *prefix* cover both cases: the true tree
gives its root at the forged size, or a forged excerpt gives its root at the true size. It also needs no new
verifier, only the consistency proof.

**A forgery at a far height.** It has no true certificate to be compared with. It is convicted by a finality proof
as soon as the source outgrows one of its lanes, sends a message that differs, or ends the epoch. Until then it
cannot be told from the future, which is why recovery does not wait for a freeze.

**A fork voids at every height.** The design has two finality proofs void the evidence that rests on finality "from
that height on". But branches that differ at height 12 may have parted at 10, and an honest vote at 10 would stay
condemned. We void all of it for that source. Evidence from two votes or certificates stands.

**Who sees a fork.** Writing the first test of a fork on real processes showed, by reading, that hardly anybody would. A validator
refused the second branch in silence, and a relayer noticed only when two heads clashed by themselves or the second branch went on from
exactly the first one's size. Now both hand each checkpoint to a sentry. When one comes without proofs from the one before, the sentry
reads the older [trail](simulation.md)'s last leaf under the newer head. Asking for the header at the older height would be simpler,
but a replica of the first branch could answer that; only the second can answer this. A process that restarts between the two branches
has no finality proof of the first, and proves nothing.

**Applied counts are not a clash.** A count that falls looks like a lane that shrinks. But governors may move a
cursor back in a [recovery](recovery.md), and honest validators then sign a lower count. A false count is still a
different checkpoint at its height.

**Names can be forged; keys cannot.** A corrupt committee can hand over to keys of its own, call one of them
`validator/6`, and have it sign twice. The evidence is valid, and would print an honest operator's name. So genesis
decides the names of its keys, and any other key with such a name is shown with a suffix. That does not protect the
name of a member who joined later, so the key is always reported too.

**The tests were weaker than they looked.** With 68 of them passing, we deleted or loosened six checks by hand, and
four of those changes passed too: the same committee, a decree's finality proof, a handover's certificate, and `f`
against `f + 1`. Fuzzing had not noticed, since it cannot sign. A second round of eight found five more gaps (and one
change that made no difference). Each gap now has a case of its own. No tool has tried every such change.
