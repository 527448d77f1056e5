# acore-3, acore-4: a call's second run after a restore differs from its first (open)

**Who found it.** An outside check of the fix of [ycore-2](bug-ycore-2.md), on the real programs.

| entry | how it showed | cause | fix to try |
| --- | --- | --- | --- |
| acore-3, by time | An auction that had closed by the restore did not store a delivered bid again, and its sender kept the first reply. | The lost history's times are tried only if the run at the present time fails. | Try those times first. That still misses a closing within the lost period, since only the lost receipt has the call's own time. |
| acore-3, by order | The first caller's seat went to another lane's caller, and both replies stood. | Lanes are delivered again in another order. | None is known: no peer has the lost order of lanes. |
| acore-4 | A call without an outcome trapped after its contract's closing time, although its onward call stood. | Only a call with an outcome runs at the lost history's times. | Make a trial run at those times, and count the call as delivered if its onward call is listed. |

No fix was attempted. They have no test yet: their scripts depend on a time that the set-up must meet, or on a race of two lanes.
