# After a fork's recovery, a reader missed payments and a payment got another's receipt

**How it showed.** The scripts of the lossy restore were moved onto a fork's recovery, which also uses a lane's numbers again. A reader who followed `next` through the lane's messages missed twelve of fourteen payments, with no error. And while the source was silent, a new payment was called applied, with the receipt of the abandoned one that had its number.

**Cause.** Both guards read the era in a message's body, and only a restore changed that. The first script passed at first, because it compared ids, and those repeat after a fork.

**Fix.** A lane's cursor gets 410 after any recovery of its source, as a cursor of notices does. A client that has seen an era of the source which the destination has not adopted gives no receipt on the destination's word alone.

**What was rejected.** Keeping the cursors that lie before the era's first message. The new branch may have sent other messages under those numbers before its recovery.

**Tests.** `a_lanes_pages_miss_no_payment_after_a_fork` and `a_payment_gets_no_receipt_of_an_equal_one_that_a_fork_lost_and_outlasts_a_second_recovery`. Both failed before.

**Left.** Python tells a lost block by its height. A lying gateway can therefore pass off a receipt of an abandoned branch, if the kept branch had reached that height before its recovery. Two scripts failed that way until their lost branch was made the longer one.
