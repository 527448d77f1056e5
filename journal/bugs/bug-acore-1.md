# acore-1, acore-2: after a restore, a call was taken to have run on another's record

**Who found it.** An outside check of the fix of [xfix-2 and xfix-5](bug-xfix-2.md), which had caused both. No release had them.

| entry | how it showed | cause | fix |
| --- | --- | --- | --- |
| acore-1 | A call that expired while its destination was down ran after the restore. | It took the listed onward call of another lane's equal call, which had not been delivered again yet. That one's onward call then left twice. | The lane pauses at such a call until the others have been delivered again, so their messages take their entries first. |
| acore-2 | After both ends were restored, new calls were applied and had no reply. | A listed reply names its call by number, and the source's restore had used those numbers again. | A listed reply counts only for a call whose stamp has an era that the backup had adopted. |

**Tests.** `an_expired_call_does_not_run_on_the_record_of_another_lanes_onward_call`, `two_lanes_with_expired_calls_do_not_wait_for_each_other_and_only_one_call_runs` and `a_new_call_is_answered_although_a_lost_call_with_its_number_was`.

**Cost.** A lane with an expired call that matches a listed onward call waits for every other lane that is not closed, even a deferred or paused one.

**Left.** All of this is by reading.

- If equal calls on two lanes have both expired without an outcome, and only one had run, the one that counts as delivered may be the other. The same holds for an equal call behind either. An onward call would have to [name its cause](bug-ucore-1.md).
- A call without an outcome is answered twice, as before xfix-2, if its source was restored after the destination's backup and the lost history had answered it.
