# A lying gateway gave Python a receipt that an adoption had replaced

**Found by.** A reading of the Python client, and then `api/python_follow_takes_a_replaced_receipt.py` in `testing/regressions`.

**Cause.** The client checked that the destination had kept the receipt's block. An adoption keeps the block, and reopens its numbers.

**Fix.** If a fresh header has adopted a later era than the receipt's, the client asks for the receipt of each `Adopted` event in between, and refuses numbers from its head on. A block's parent shows which eras were skipped.
A lane's excerpt now has that event, so a gateway that may read only its own lanes can serve it. A sender that holds the bytes needs none of this, since a replaced receipt is still true of its own bytes.

**Tests.** That script, and `answers/kept_after_an_adoption.py`.

**Option not taken.** A consistency proof between the two applied heads needs the source, which may be down just then.

**What remains.** An EVM chain's newest header is as old as its finality takes, so a gateway can withhold an adoption there.
