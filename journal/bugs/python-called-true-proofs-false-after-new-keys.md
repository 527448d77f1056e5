# After a change of keys, Python called true proofs false

**How it showed.** A destination replaced a replica's key, and the ledgers pruned an earlier payment. `wait`, `proof` and `read` raised `VerifyError: RetiredKey`, while the commands answered. `follow` ended in the same error if it was behind during the change. The check of the clients found both, and the recorded check met the first over 200 times.

**Cause.** Replicas sign old headers anew, but an archive and a stream's socket keep the old signatures. The client verified only under the newest keys, and had one error for a retired key and for a false one.

**Fix.** `OutcomeProof.verify` follows rule 11.4: a file that fails under the newest keys is verified with its own, and the result has `rests_on_retired_key`. `read` takes the bytes from the validators' certificate, which needs no replica's key. `follow` opens its stream again, and `wait` asks again once the ledger signs with its new keys. If only the old signatures are left, `wait` raises `RestsOnRetiredKey`, which is a `TooOld`.

Letting `wait` accept them was rejected. The gateway is not trusted, and with a stolen key it could forge any outcome, which is what the change of keys is there to stop.

**Cost.** `wait` cannot tell for such a payment. A caller of `proof` who fears a theft must read the flag.

**Test.** `answers/python_after_new_keys.py`.
