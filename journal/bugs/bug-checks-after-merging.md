# Tests that failed when the fixes for mirrors, upgrades and clients met

**Found by** CI.

| failure | cause | fix |
| --- | --- | --- |
| `pruning_drops_no_unacknowledged_message_and_no_proof_that_a_validator_needs` | It killed the destination once the outcomes were known. A message is released only when confirmed, and a relayer confirms a lane every two seconds, so a quick run released nothing. Killing the destination earlier forced the failure. | The test awaits the release, and passes in its forced form too. A first attempt read `health --lane`, whose count never reached 700 there. |
| The outside checker | It did not know a block's new flag. | It reads the flag. |
| Two tests of claims | A new field in the JSON. | The field is gone. |
| `plant-bugs` | The line that it alters had changed. | It alters the new one. |
| `module_cycles`, the upgrade from `5a7d5a61`, and the set-up of api-10's script | New code that had never run. | See [upgrade-1](bug-upgrade-1.md) and [api-10](bug-api-10.md). |

Four more failed only in the first run, which shared its 32 cores with builds and other networks, at a load average of up to 556. Starvation is the likely cause, and none has been forced:

- `the_runbook_restores_a_reference_ledger_from_before_the_retention_a_change_and_a_join`: too few replicas answered `recovery adopt`.
- `ten_thousand_long_polls_leave_room_for_everything_else_and_are_all_answered`: 503, for too many requests about one lane.
- `a_listed_key_connects_from_a_new_address_while_a_crowd_floods_the_handshakes` and `a_waiting_delivery_does_not_keep_its_whole_request_in_memory`: a connection fell silent.

In a later run, `each_stage_has_the_time_at_which_it_was_reached_and_not_that_of_asking` was told that its transaction had arrived 873 ms before it was sent. Only its source's times were early. A ledger's time may lag the wall clock in three ways: after a step of that clock, by half the round trip of a reading, and until the validators have answered. Which it was is not known: 21 runs with earlier blocks and restarts without validators showed no lag. The test assumed that there is none. Its first moment is now the time of the source's last block before the send. A pause of the allowed skew before each stage was tried first, and a second reader found that weaker.
