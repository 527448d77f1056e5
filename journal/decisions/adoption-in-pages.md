# Adoptions list every applied leaf, and committees hold no names

An attack on `68bfe55` found three faults in recovery. The first two have tests that we saw fail first, in
`crates/books/tests/books/recovery.rs`. The third can no longer be expressed.
The options below were reasoned about, not measured.

## A true payment was applied twice

An adoption let the cursor fall freely to the size of the source's lane in the recovery's header, "since higher numbers were never sent".
That is false: the source goes on sending in its new era. A guilty quorum can certify, in the old era, a copy of such a message under
its true number. The adoption then forgot it, and the test's payment of 500 was credited twice. `recovery adopt` did not even show it,
because the copy's head was that of a true header.

| option | why not, or why |
| --- | --- |
| Use a fresh header of the source in place of the recovery's | More numbers then need their leaves, and only 50,000 fitted in an adoption. A forger who ran a million ahead would have cost 950,000 true messages. |
| Use the first header that is later than the last application | The light client would store a time, and the command search for a header. A sender who colludes with the quorum can send its message later still. |
| Let a recovered source send nothing until its destinations adopt | It holds by construction, but one slow destination's governors would stop refunds and payers. |
| **List every leaf that the cursor falls over, in pages** | Chosen. The leaves prove themselves, so governors sign once and the pages follow under the same approvals. The limit of 50,000 goes, and with it the loss of displaced messages beyond it. |

The cursor stays where it is until the last page. Our first idea was to let it fall page by page, but a count that falls within one adopted era is
evidence (`AppliedFell`), and would have named honest validators.

**What is left.** A destination that has pruned the forged deliveries cannot list them. Keeping them would let one ledger lengthen another's retention, and refusing the
adoption would lose every message that later takes those numbers. So governors may leave the numbers beyond the source's lane unlisted. They sign that choice, the command says
what it means, and `protocol.md` no longer claims more. The listed leaves stay in the state, at 32 bytes each.

## Adopting the first of two recoveries reopened a dead era

The light client kept one flag, "the era has ended", which any adoption cleared. It now keeps the newest era that it has been shown, takes no certificate while its
own is lower, and refuses to adopt an earlier one.

## Puppets printed as honest validators

A committee held a name for each member, and a rule marked a founder's name on another key. `"validator/0 "` passed that rule. Any stricter rule
would leave later members' names open to the same attack. So a committee now holds only keys. A member's number travels with its address, in genesis, proposals and recoveries, where
operators approve it. Evidence shows a founder by its number in genesis, and any other member by its key. The price is that an operator must look up a later member's key in `committee show`.

## Versions

Key files, configurations, plans, proposals and candidates now name their version, and an unknown one is an error of its own. A file that names none has version 1, so no
existing key becomes unreadable.
