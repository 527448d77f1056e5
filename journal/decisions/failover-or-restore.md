# Telling a store's failover from its restore

**The problem.** A standby agent copies the active one's newest header four times a second, so it may lack the last ones. It relies on the store to have kept them. A failover must need no operator, so the agent asked for none if the store was configured with a synchronous standby.
A reading showed that a restored backup with a new standby passed too, unless a validator knew a later block. The ledger then signed a second header for one height.
The same held for an agent that had once been active, and came back after another: its own files looked current, and nothing compared them with the store's last step.

| option | result |
| --- | --- |
| Always ask for the word after a restart or a promotion | It is safe, and every failover that also takes the active agent's machine needs an operator. |
| PostgreSQL's timeline history | A promotion and a recovery to the end of an archive both write a new timeline, with the same reason. A disk's snapshot writes none. |
| Record each standby server's identity while following | The agent would need a connection to every standby, and other connectors a new call. |
| **The promoted server's uptime** | A promotion restarts nothing, and a restore starts a server. One number in `Describe`. |

**The decision.** An agent was the last to sign if its file is no standby's, and the store is at most one step ahead of it. Any other agent needs one of three things: the same run of the store as when it wrote its file, a promoted standby that has run since before that file's header, or the word.
A server that started before a header was made, and has it, received it from the live primary. So it is no backup.

PostgreSQL reports an uptime only if the server has streamed WAL in this run. The first version stopped there, and took a dump that was restored into a once promoted server for a failover. So the gate's row must also show that nothing but the server's start has changed since the last step.
The uptime is turned into a time by the agent's clock, and not by the database's, because `health` watches only the former. The clocks' allowed skew is added.

**The price.** If the store restarts and the active agent's disk is lost too, the standby now waits for the word. Those are the bytes of a restored snapshot, so nothing can tell them apart. A connector without `Describe` needs the word at each takeover by an agent with files of its own.

**What remains.** A standby that was cut off a moment before its primary died is in the same state whether the primary then stopped, or went on with another standby. So the owner must promote the one with the most WAL, and only the validators can refute a wrong choice.

**Tests.** `replays/standby_agent.py`, `after_another_agent_a_restart_of_the_store_needs_a_word_and_a_promotion_does_not` and `only_a_promoted_server_that_was_neither_restarted_nor_restored_into_shows_its_uptime`.
