# A stream of decoys could evict a reported forgery from the monitor

**How it showed.** `a_stream_of_harmless_certificates_with_early_times_does_not_starve_a_forgery` failed when the unit tests [moved to rules 2](../decisions/testing-rules-2.md). The monitor never asked the source about the forgery.

**Cause.** A reported certificate is ranked by the time of its report, and waits until the queue of suspects has room. When it entered that queue it was ranked again, by the source's newest time. It then tied with later decoys, the queue overflowed, and the greatest digest was dropped. Under rules 1 that happened to be a decoy's.
The queues of certificates that a destination relies on were not affected, since they ask for what they drop again.

**Fix.** A certificate keeps the rank of its report.

**Test.** The same test, unchanged.
