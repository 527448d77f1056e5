# A home for each rule

**Problem.** A review of `488b43de` found rules without a home. The support crates imported the relay. Restores were woven into
delivery. Five places said what became of a payment. About sixty files knew of earlier releases. The options below were weighed by
reading. Those that were not chosen were not built.

## The support crates

`net`, `wal` and `cli` imported `protocol`, the last through `net`.

| option | verdict |
| --- | --- |
| Move only the network file, and keep the transport in `support` | No. TLS, the caller hint and every `Contact` use the protocol's keys, a channel follows their revisions, and each request states the rules. That needs a second key type, or Ed25519 outside the trusted core, and a trait with one implementation. `tidewater_net::Network` is in the SDK's example, so every client would change. |
| Also extract the rate limiters into a support crate | No. Everybody who uses them imports `net` anyway. |
| Move `net` to `crates/relay` and `cli` to `crates/apps`, and let `wal` frame its own records | Chosen. The crates keep their names. `wal` needed only SHA-256 and two integers, and a test pins its bytes. |

## Restores in the host

`host/restore` holds the records and the rules on them, and imports neither the relay state nor the execution. `deliver` first
classifies a message as fresh, reopened, decided by a lost history, or the refusal of a lost message. Only a fresh one takes the quick
path, which had repeated that test itself.

Two parts stay outside. `execution/restore.rs` makes claims and sends refusals, and `relay_state/backups.rs` moves a light client's
cursor. Inside `restore` either would make an import cycle, since the relay state holds the records.

## One resolver

`client/displacement.rs` judges a receipt against a message's bytes. `Client::receipt` and a session hold those bytes. The `Resolver`
reads them from the source for the gateway and `status`. It stays in the reference ledger's client, which already serves every kind of
ledger: a neutral crate would also have to take `Receipt`, whose event is the reference ledger's.

The places differed as follows.

| difference | verdict |
| --- | --- |
| When the source had pruned a message, the gateway asked f + 1 current replicas of the destination, and `Client::prove` believed one. | A bug. After a recovery from a forgery, one stale or lying replica could have the forged message proved under the true one's id. `prove` now asks f + 1 if the receipt is older than the source's era. |
| The gateway recognised held money by the English text of its reason. | It now compares the reason. No answer changed. |
| When the source has pruned a message and its lane is frozen, the gateway gives no receipt, and `prove` gives one. | Both are safe. A source prunes only what its destination has confirmed. |
| For a message that a restore has lost, the gateway says so at once. `Client::receipt` waits, and says "displaced" once the number is used again. | Kept. The call promises to wait, and neither answer says that the message had no effect. |
| Only `Client::receipt` accepts a body without its stamp. | Right. The others read the bytes from the source, and it rebuilds them from a transaction. |
| Only `status` tells a skipped message from a pruned one. | Kept. Neither has a receipt. |

## No crate for migrations

`tidewater upgrade` is the one caller of every conversion. The knowledge behind it is of three kinds.

| kind | where | why it stays |
| --- | --- | --- |
| Conversions and checks | `wal/conversion.rs`, `store/earlier_store.rs`, `node/upgrade.rs`, `postgres/replay_connector.rs`, and a function each in the validator and the agent | They use their crates' private parts: frames, volumes and executors. Another crate would make those public, and delete nothing. |
| Old fields in a snapshot or a record | the decoders of the host's state, and of the agent's records | Snapshots and records are read where they lie, and never rewritten. A converter would need a second copy of each type. |
| Old rules of execution | `is_of_earlier_release`, holds, and pay-outs without a claim | An upgrade replays old blocks, and must reach the same headers. |

So the goal that only one crate knows old layouts is not met. They can all be deleted together when upgrades from `3dea7f5b` and
`488b43de` are no longer promised. A search for aliases, hidden options and fallbacks found no code that serves only old programs.

## Duplicates

Of the runs of six equal lines in shipped Rust, one was logic that could be shared: the start of a delivery's event, in executed and
recorded blocks. The others are lists of fields, attributes, and methods that a trait requires.
