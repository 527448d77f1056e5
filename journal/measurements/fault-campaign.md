# A ten-minute outage, and 56 random scenarios

**The question.** Do the promises hold at full size, under faults that nobody chose? Each run below was made once, at `0e3bb4f`,
with a release build, on a 32-core machine. None is left out.

## `scenarios/outage.toml`

The audit is clean, and all 12,801,800 messages were applied. **The run fails its expectation of recovery.**
The seed was 139323166668260. It ran alone and wrote 37 GB. The machine is virtual, and its host was somewhat contended:
the cores waited 400 s in all, against 13,700 s of work.

| | measured | expected |
| --- | --- | --- |
| recovery | **42.8 s** | at most 20 s |
| relay p99 on the other lanes, during the drain | 318 ms | at most 1,000 ms |
| memory | 10.1 GB | at most 16 GB |
| cores | 25.9, of which the replicas took 17.0 | |

The backlog drained at under 300,000 messages a second on average, and at 510,000 to 740,000 in the last three seconds,
once the other lanes' traffic had ended. Honest relayers uploaded 3.8 GB to deliver 2.1 GB. [backlog.md](../decisions/backlog.md) goes on from here.

## `tidewater bench --random`

Of 56 new seeds, 55 ended with a clean audit. In all 56, every message that was sent was applied: 21,397,783 in all.

**The failure, seed 230402562444496.** 43 invalid transactions had no answer 120 s after the load ended. Nothing false was said or
applied. The three that the report names are malformed ones for ledger 0, whose first replica was a censor, and the traffic had just
dropped from 30,000 a second to 3.

A client leaves a replica when a later transaction becomes final before one that it holds. Until then it takes back only one probe
at a time, up to 3 s apart, so as not to flood a stalled ledger. An invalid probe never becomes final, so a censor that held only
invalid transactions was never exposed. Since `2411637`, a probe that the other replicas turn away exposes it too.
Counting *any* refusal as overtaking would be simpler, but then one liar could start a storm of retries (reasoned about only).

The cause was found by reading, since the failure depends on timing: one replay of the seed passed before the fix, and one after it,
on a busy machine, so neither shows anything. What fails before the fix and passes after it is the test
`a_censor_that_holds_only_invalid_transactions_loses_them_all_after_one_probe`. The other 55 seeds were not played again.

**Every seed.** Two networks ran side by side, so the times are no measure of speed. A scenario may also stop a quorum for some
seconds, and its p99 includes that. Replay one with `tidewater bench --random --seed SEED`.

| seed | audit | messages, all applied | relay p99, ms | end to end p99, ms | recovery, s | GB |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| 249011404946828 | clean | 280,509 | 1,720 | 2,314 | 0.0 | 3.5 |
| 75937321079500 | clean | 569,637 | 1,162 | 4,358 | 0.5 | 5.6 |
| 212057504803858 | clean | 17,549 | 616 | 720 | 0.2 | 2.1 |
| 75350892587708 | clean | 432,201 | 10,011 | 10,396 | 4.8 | 4.2 |
| 31158644178417 | clean | 1,168 | 7,639 | 7,660 | 0.2 | 1.6 |
| 167962460789014 | clean | 59,288 | 465 | 673 | 0.1 | 2.6 |
| 58407730273352 | clean | 1,039,592 | 4,608 | 5,353 | 4.3 | 6.9 |
| 268845297084426 | clean | 411,842 | 13,189 | 13,296 | 1.0 | 5.1 |
| 109047889530475 | clean | 47 | 827 | 1,289 | 0.0 | 2.1 |
| 66044494109461 | clean | 569,371 | 630 | 968 | 0.6 | 4.4 |
| 221432745968278 | clean | 562,260 | 14,082 | 14,672 | 2.1 | 6.3 |
| 14066927684178 | clean | 584,332 | 3,471 | 4,567 | 2.1 | 7.3 |
| 69495554772127 | clean | 99,992 | 8,954 | 9,814 | 2.2 | 3.3 |
| 111705999876375 | clean | 734,439 | 310 | 461 | 0.2 | 5.1 |
| 230402562444496 | **not clean** | 317,525 | 658 | 6,926 | 0.6 | 4.1 |
| 274188495379649 | clean | 40,216 | 3,807 | 4,190 | 1.3 | 3.0 |
| 44926159641194 | clean | 180,110 | 639 | 727 | 0.5 | 3.1 |
| 275904096244602 | clean | 1,105,947 | 12,698 | 12,853 | 1.3 | 6.5 |
| 198145081802523 | clean | 346,304 | 12,665 | 12,739 | 1.4 | 4.1 |
| 25746834969213 | clean | 169,852 | 5,673 | 5,730 | 0.5 | 3.4 |
| 221198661583942 | clean | 234,351 | 5,411 | 6,795 | 2.8 | 4.2 |
| 27987731506042 | clean | 3,610 | 10,412 | 11,960 | 0.1 | 2.2 |
| 42716979157571 | clean | 620,267 | 1,947 | 4,149 | 1.2 | 5.5 |
| 202911375722526 | clean | 683,008 | 3,150 | 3,346 | 1.8 | 4.5 |
| 73779508410890 | clean | 115,108 | 2,009 | 2,171 | 0.5 | 3.6 |
| 204316399611059 | clean | 435,734 | 2,656 | 6,160 | 1.4 | 4.8 |
| 136051890758480 | clean | 300,004 | 5,636 | 5,771 | 2.1 | 5.0 |
| 16846357373168 | clean | 117,253 | 1,831 | 1,949 | 0.3 | 3.6 |
| 60540481980176 | clean | 502,242 | 3,203 | 3,271 | 2.9 | 5.3 |
| 74641227977599 | clean | 140,141 | 3,916 | 4,526 | 1.7 | 4.2 |
| 209768103989803 | clean | 224,509 | 13,394 | 13,509 | 1.5 | 3.9 |
| 83186135863684 | clean | 476,986 | 928 | 4,583 | 0.0 | 5.6 |
| 143813407280261 | clean | 255,520 | 4,076 | 4,112 | 1.7 | 3.8 |
| 208960626847189 | clean | 1,264,020 | 2,941 | 3,103 | 1.6 | 5.8 |
| 95223857025782 | clean | 199,722 | 1,711 | 2,396 | 0.0 | 4.5 |
| 133132413597266 | clean | 879,319 | 3,787 | 5,763 | 4.3 | 6.5 |
| 195645113748280 | clean | 278,000 | 549 | 768 | 0.0 | 3.6 |
| 90245575364861 | clean | 41,546 | 692 | 800 | 0.4 | 2.5 |
| 2954523229578 | clean | 442,764 | 4,252 | 4,444 | 3.8 | 4.1 |
| 274873938249925 | clean | 549,657 | 6,197 | 6,250 | 1.7 | 5.5 |
| 81310373490362 | clean | 578,578 | 1,506 | 1,805 | 1.1 | 4.3 |
| 229791230389186 | clean | 300,431 | 6,836 | 7,148 | 0.5 | 3.7 |
| 80823490860706 | clean | 122,220 | 5,222 | 5,292 | 6.3 | 3.8 |
| 261854123546321 | clean | 241,950 | 1,318 | 1,739 | 0.6 | 4.7 |
| 5327802100203 | clean | 159,277 | 9,413 | 9,495 | 4.5 | 4.0 |
| 222431450637182 | clean | 1,210,104 | 4,411 | 4,788 | 3.3 | 6.0 |
| 263367548734247 | clean | 613,459 | 1,135 | 8,151 | 2.8 | 5.1 |
| 97035806414703 | clean | 591,811 | 5,263 | 5,321 | 1.1 | 5.1 |
| 46649350865904 | clean | 409,958 | 642 | 866 | 0.9 | 3.9 |
| 196414536413171 | clean | 610,377 | 1,025 | 3,097 | 0.6 | 5.8 |
| 155762725968049 | clean | 340,778 | 4,383 | 4,485 | 1.7 | 4.3 |
| 93924845924671 | clean | 29,838 | 10,609 | 10,871 | 3.7 | 2.8 |
| 149700861281121 | clean | 147,113 | 3,594 | 4,284 | 4.8 | 3.1 |
| 77452932862354 | clean | 4,031 | 87 | 115 | 1.0 | 2.3 |
| 7104245411647 | clean | 402,891 | 7,012 | 7,373 | 0.7 | 5.5 |
| 276012555231564 | clean | 349,025 | 849 | 2,206 | 0.2 | 5.1 |

## Ten more

At `63835f1`, after the changes to leaders' timeouts, to peers' shares and to the client's probe, ten more random scenarios were played beside the tests. Every audit was clean.
