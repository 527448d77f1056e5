# Building key revisions

The part "Keys" of protocol.md was written before its code. These rules changed when it was built. Each is simpler than the first, or closes a gap in it.

**A change carries its revisions, from number 1 on, under its digest.** At first a change named only the newest terms, and nodes fetched the revisions apart from it.
A validator then had to abstain while it lacked them (the second half of rule 3.14), and every follower of the chain needed a second protocol. Terms do not name their parent, so
lists that travel unsigned would also let retired governors swap in a rival history with the same end. Now whoever has the chain has the ring. The price is a bound of about 900 revisions for a ledger, in place of 3,700.
Key proofs remain for ledgers that cannot carry the change out.

**The ring is part of `Genesis`.** Every check of a ledger's signatures took a `Genesis` already. An entry's keys are now called `first_keys`, and the current ones come only from `Genesis::keys`, so no caller can use the old ones by habit.

**Terms name the era's recovery.** New governors were to sign each recovery again, and the ledger was to store and serve those signatures. One digest in the terms does the same. `keys sign` checks it against the ledger.

**A node starts again when its ledger's replica keys change.** Its listener, its links, its engine and its signer all hold keys. Swapping each under load would add states that only a revision reaches,
while a restart is the path that every fault test takes. It happens inside the process. A change of governors restarts nothing.

**Retired keys count in consensus for 30 s.** The first rule asked `f + 1` peers about each certificate, but the engine verifies certificates in a synchronous call. Certificates in flight may mix old and new keys, and refusing them can halt the ledger.
So they count while a quorum, the verifier included, reports that it has not run 30 s past the revision. Once the ledger has, `f + 1` honest replicas say so, and no laggard finds such a quorum.
Links are authenticated with the current keys, so in those 30 s a thief also needs a current replica.

**Headers are signed again when they are read.** Nothing stored is rewritten. That costs one round trip between replicas for each old header, and needs a quorum that still has it.

**An unknown key starts a search.** A client may have only a network file in which every key is retired. When a node shows another key, the process reads the changes of committee without pinning anybody, since they prove themselves.

**A next key signs nothing before its endorsement.** The first rule let it sign old headers once the governors had approved it. That helps only a ledger that has lost its keys while a guilty quorum both withholds the endorsement and forges certificates.
Such a ledger is silent, as one that is down, and rule 2.9 bounds what its peers accept meanwhile. A committee that endorses a revision and hides it from a destination is still refuted, by rule 10.6.

**An agent's records** are authenticated with a secret that is derived from its key. It reads with its retired keys too, and writes with the current one. If the old key is lost, only the operator's word can vouch for the records,
so the agent lists their tags once. Accepting every unknown tag instead would let the connector alter records for ever.
