# store-8: new disks were ready without the kept messages

**How it showed.** In an outside check of the store, three replicas lost their disks and caught up from the fourth. None fetched its kept messages, so replacing the fourth disk lost 960 of them.

**Cause.** Messages beyond the retention were fetched only if f + 1 peers had them or might. That rule keeps one silent peer from holding a replica unready, but it decided both whether to wait and whether to fetch.

**Fix.** Whatever one peer offers is fetched, since each range is proved. The count only decides whether a failure leaves the backfill unfinished.

**Test.** `kept_messages_are_fetched_from_the_only_peer_that_has_them`. `testing/regressions/store/store_8_new_disks_skip_kept_messages.py` is run by hand.

**Cost.** A false offer costs the backfill a few requests. If the only holder falls silent, it is still not awaited: nothing tells it from a faulty peer.
