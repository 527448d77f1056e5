# After an outage, the only agent that may sign sleeps through its backoff (open)

**Found by** the check of the connectors at `42474383`, in 3 of 3 runs. Its id is db-4.

**How it showed.** A database restarted while the validators were away for 80 s. With a standby agent behind a balancer, it then stood for 31 to 34 s more.

**Cause.** Neither agent is ready during the restore check, so they fence each other, and each fencing doubles the wait. The standby keeps the lease although it has no proof.

**Fix to try.** Count no fencing that comes after the state is loaded, and let an agent without proof take only a lease that is unused.

**Test.** None is in the project.
