# governors-62: `proof` of a transaction could replace a valid proof with a file that nobody can verify

**How it showed.** A tester of the fix of safety-27 asked for the proof in a folder that lacked the trust anchor under which the ledger had joined. The command succeeded, and the file had no admission.

**Cause.** Only a message's proof was verified before it was written.

**Fix.** A transaction's proof is verified too, and the command fails without writing. A gateway in such a folder served the same kind of file, which the test then reproduced. It now answers 503, and a status leaves out the source's proof.

**Test.** `transaction_proof_unverified.py`.

**Cost.** One more verification for each such proof (not measured).
