# A readability test

**The question.** Can a newcomer guess a file's contents from its name, understand a comment at one reading, and follow a runbook?
The reader had written [the SQLite example](../decisions/sqlite-example.md), and had read the connector guide, `operations.md` and `limits.md`, but no Rust file.
It was one reader, who scored their own answers.

**The method.** Python's `random.Random(20270105).sample` drew 40 of the 575 files under `src/` in `crates` and `bin`, at `7fb31f84`. A guess was written for each path,
and then compared with the file's opening comment and its list of items. The same seed drew 40 of those files' 446 comments, each read once with four lines of code.
A guess that included something absent, or missed a main part, counts as partly right.

| | right | partly | wrong |
| --- | --- | --- | --- |
| file names | 30 | 9 | 1 |
| comments | 32 | 6 | 2 |

**Names.** The wrong one was `host/src/ids.rs`, which holds only `AccountId`, and is now `account_id.rs`. `protocol/src/inclusion.rs` suggested all inclusion proofs, and is now `inclusion_prover.rs`.
Two that misled are unchanged: the gateway's `http/network.rs` also serves health, history and evidence (`network_wide.rs` would say so), and `state/src/receipt.rs` proves any event (`event_proof.rs`), but is named after its type.
The other six were near misses, such as expecting handlers in a file that only routes to them.

**Comments.** All eight were rewritten. Four were in the relayer's monitor. Most stated a true fact and left out what the code does with it, as in "No header has height 0."
One began with an "it" that referred to the previous comment.

**Runbooks.** These steps could not have been carried out as written, and were mended. The runbooks were read, and not run.

| step | what was missing |
| --- | --- |
| starting a candidate validator, or a new ledger's replicas | the command |
| adding a connector or PostgreSQL ledger | `--kind`, and the connector guide linked to the wrong section |
| handing in governors' and accounts' keys | the names of the topology's keys |
| removing `validator/0..29` | whether a range includes its end |
| ending an abstention | what `journal` is, and that the validator should be stopped first |
| settling, step 1 | which lane to pause, who does it, and `examine`'s argument |
| settling, step 3 | that `send --from` works only on a reference ledger, and needs a key |
