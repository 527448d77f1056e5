# governors-55: a captured ledger could have one lost payment debited any number of times

**How it showed.** A tester of the restore found it by reading. A captured ledger could show one true delivery in many events. `recovery reconcile` listed each copy, so the sender was debited for each, and the captured ledger gained that much room beyond its cap.

**Cause.** The certificate proves that a message was sent, but only the other ledger's own word said how often it was applied.

**Fix.** A lost message is listed once. It is identified by its lane's root up to and including it.
The era and the number would not do, since the certificates of two eras can cover one message. Nor would the number and the body, since two lost histories can each have sent an equal payment.

**Test.** `a_lost_payment_is_listed_once_however_often_its_destination_shows_it`, in `lost_history.rs`.

**Cost.** The command computes one root for each lost message. Speed was not measured.
