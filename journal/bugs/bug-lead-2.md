# lead-2: an unmounted mirror was made again on the store's own disk

**How it showed.** An outside review started a replica without its mirror's volume. It signed on with no warning. When the store's disk failed, the real mirror lacked a delivered payment.

**Cause.** An empty mount point looks like a new mirror.

**Fix.** The data folder records that the mirror has had a volume of its own. If that path is later on the store's volume, the replica does not start until the volume is mounted or the record removed.
Refusing every empty mirror on the store's volume would need no record, but would break trials on one disk, which work today.

**Test.** `a_mirror_that_has_left_its_own_volume_needs_the_operators_word`.

**Cost.** Such a replica stops. The record begins with the first start of this release that has the volume, and a mount point that itself lies on a third volume is not noticed.
