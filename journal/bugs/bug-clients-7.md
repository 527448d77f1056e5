# clients-7, safety-10, plain-8: one key made `verify` call a refunded payment delivered

**How it showed.** The owner of a database paid 5,000 EUR, which the destination refused and refunded. The owner then signed a header whose `Settled` event had no refusal. Both verifiers printed "delivered" and exited with 0.
Independent reviews of the clients and of the trusted core each found it. A check from outside found that Python named the wrong ledger's governors for such a proof (plain-8).

**Cause.** A source's receipt had the same outcomes as a destination's, although only the payer's ledger attests whether a refusal came back.

**Fix.** A source's receipt now shows "applied, and delivered on its source's word" or "applied, and refused on its source's word". Neither gives the exit code 0 unless `--accept` names it.

The verifiers also disagreed on a captured destination's list of failures, because Rust searched it by halves (the first two items of clients-22). Both now reject an event whose failures do not strictly ascend, or that has a refund without a number.
Python also names an asset that was added later, as Rust does.

**Tests.** `a_captured_source_cannot_prove_delivered_what_an_honest_destination_refused`, the cases in `vectors/outcome_proofs.json`, `false_delivery_proof.py` and `whose_governors.py`.

**Cost.** No bytes changed. A script that verifies a proof from the source must add `--accept source-says-delivered`. `tidewater proof` writes such a proof when the destination does not answer, so a payee may have to ask again. Speed was not measured.
