# Auditing the final code

**Problem.** The docs moved after the audit was last brought up to them. On `9780c21` it failed a true 429, since it still took a queue for 131,072 payments.

## What changed in the audit

| Rule | Was | Is |
|---|---|---|
| A 429 | Excused by any rival, and ballast counted even if refused | Needs a half-full queue of the documented size, or the limits on rivals. A sender's next nonce needs a full one. |
| Custody | Only offers to an anchor | Also each node's own word: signed, for a block that its fork reached, and never after a signature for a higher fork |
| A renewal | Only after a pause | Also after 53 s with no carry anchored. No run has had one. |
| `given_up` | Needed a rival or a half-full queue | With no rival, also 4 s since the first post. The ballast expires too soon to be judged by either. |

**A loan is still unaudited.** The joiner has a few dozen small orphans to verify, so one that answered or signed custody early would look the same.

Two rules failed a sound node, and were replaced:

| The violation | Cause | Now |
|---|---|---|
| A founder was recovering, 0.07 to 0.13 s after the start | It has no record, and only the anchor's log tells it that its key is new. The docs call that recovering. | Excused only while it is not ready and the log lacks its first start |
| The fallback broke the old order | No fallback had begun. 93 payments were posted in the 0.6 s before a follower was cut off. Runs go to followers too, and it later proposed them. The rule counted only the old set as able to hold a payment. | Every node that missed the block must have been out of reach. In that record the rule judges 1,821 payments, where it had stopped at 41. |

The saved record was made anew with the same command. The old one passes every new rule but one: its anchor forgot the mark of a key that left, which the docs no longer allow.

## The runs

| Nodes of commit | Where | Seed | Verdict |
|---|---|---|---|
| `9780c21` | One machine, the old audit | 642592659 | **Failed**: the 429 and the founder |
| `5c0e9a4` | One machine | 642592659 | **Failed**: two founders and the fallback. The same record passes the two replaced rules. |
| `598dd8c` | One machine | 531325452 | Passed: 16 resets, 37,721 payments rolled back, 1 receipt revoked as the docs allow |
| `598dd8c` | 32 nodes on one machine, with kills, pauses, wipes and restores only | 667188179 | Passed: 12 resets, 92,977 rolled back, none revoked |
| `67d2695` | 32 separate machines | 646939731 | Passed as recorded, at the first try, with nobody named as gone |
| `63a4a07` | One machine | 299969515 | **Failed**: a node had not noticed a cut after 3.2 s |
| `0ee683b` | One machine | 299969515 | Passed: 17 resets, 28,632 rolled back, 5 receipts revoked as the docs allow |
| `391f709` | One machine, before the 4 s rule | 278487010 | Passed: 15 resets, 37,688 rolled back, 7 receipts revoked as the docs allow |
| `2b20f4c` | 32 nodes on one machine at `-rate 1000`, before that rule, with kills, pauses, wipes, restores and full disks only | 418072653 | Passed: 11 resets, 194,528 rolled back, none revoked. The anchor stopped at a failed write, and went on once it had room. The record took 247 MB, and 74 s and 4 GB to check. |
| `c5e6c5b` | The same, with that rule and a shorter timetable | 418072653 | Passed: 10 resets, 131,237 rolled back, none revoked |
| `62fa8ab` | 32 separate machines of one core, at `-rate 1000` | 418072653 | **Failed** for coverage: its surge could not be judged. No promise was violated. |

The failure of `63a4a07` was the product's. The node was cut off 1.5 s after a restart, and became ready 1.9 s later on what it had already heard. Its 1.5 s of grace for linking began only then, so it took payments meanwhile. The grace now ends once it has heard a quorum. The run on separate machines came before this mend.

## The run on separate machines

28 validators with uneven stakes and 4 followers ran on 2 cores each, at three sites 70 to 140 ms apart. The anchor and the client had machines of their own. One validator lied throughout, and one follower kept an archive. The record lasts 435 s, and was checked with `-lost-disks 7,9,12,15,23`.

The load was `-rate 500`, with a surge of 10,000 a second and a flood of 5,000 registrations. The plan had 1,000; it was halved before the run, to leave time to check the record.

| Fault | What happened |
|---|---|
| Partitions | Four, of 12 to 14 s. Two were one-way. |
| Slow links | Two sites at 250 ms, 1% loss and 20 Mbit/s for 35 s; one node at 2.5 s and 2 Mbit/s for 25 s |
| Clock jumps | One node 1 h ahead, one 5 min back and the anchor 10 min ahead, each for 30 s. The second node started afresh by itself. |
| Pauses | The largest stake for 12 s, and a site for 10 s |
| Full disks | One node stopped at a failed write, and was started again once it had room. One with 300 MiB left paused payments and pruned. The anchor, with 116 KiB left, kept running, so its failed write went untested. |
| Power cuts | Two single nodes, a site, the anchor twice, and all nodes three times, once with the anchor |
| Wiped disks | Three, two of them with the signing record |
| A restore, then a power cut | Two whole homes, one synced and one not, cut 8 and 7 s later. Both nodes found their records old, and were in the final survey. |

| Count | |
|---|---|
| Resets; those with 30 s of quorum after them | 11; 4 |
| Payments anchored; rolled back; receipts revoked | 299,405; 118,540; 0 |
| Signatures; words of custody | 22,547; 361 |
| The longest wait for a commit with a quorum up | 5.9 s |
| Time to work off the surge | 19.9 s |
| Unchecked | The hashes of 35 of 424 batches, and 4 receipts in a discarded block |

No log has a panic or an error, and no other process stopped by itself. This run had no fallback or renewal, and can't judge the rules that need the times of faults: only `audit/run` covers those.

## A second run on separate machines

This one had the same kinds of fault in 55 steps, twice the load, and one core a node. It saw 10 resets, 146,247 payments rolled back, 393,287 anchored and no receipt revoked. With a quorum up, the longest wait for a commit was 3.3 s. One node and the anchor each stopped at a failed write on a full disk, and came back.

**It does not pass as recorded.** The check wants one surge that was worked off with a quorum up. The surge ended at 44 s, the first faults came at 65 s, and the check found no quorum for some of the time that the backlog needed. At half the load on two cores that backlog had taken 20 s, so the timetable probably left too little room. We did not rule out that the nodes were too slow to count as up. A repeat should start its faults after the drill's first `proofs are held`. The recorder also reached its time limit as it saved, but the survey was whole.

## That run again, on one machine

`audit/run-32` repeats it with 32 nodes in network namespaces, at `-rate 1000` with the same surge, and starts its faults after the first `proofs are held`. The earlier timetable was not kept, so this one has 23 steps of the same kinds. It adds a restored anchor, and lacks clock jumps and delay on links, since the kernel had no `netem`.

| Nodes of commit | Seed | Verdict |
|---|---|---|
| `ce8cdbd` | 505442954 | Passed at the first try, on a busy machine: 14 resets, two of them renewals, 248,772 payments rolled back and no receipt revoked. The surge was worked off in 15.6 s. |
| `2cafbeb` | 621745687 | Passed: 15 resets, 239,831 rolled back, none revoked. The surge took 19.7 s. |
| `fd301cd` | 603659449 | Passed: 17 resets, 296,411 rolled back, none revoked. The surge took 26.4 s. |

## After the last fix

The product's code is the same from `d4dc1e1` on. All these runs shared the machine with other tests.

| Nodes of commit | `audit/run`'s seed | Verdict |
|---|---|---|
| `8edc45c` | 219810185 | **Failed**: [the overview ran ahead of the receipts](bugs/overview-ahead-of-receipts.md) |
| `2cafbeb` | 219810185 | Passed: 18 resets, 33,742 rolled back, 1 receipt revoked as the docs allow |
| `fd301cd` | 127263251 | Passed: 14 resets, 38,419 rolled back, 4 receipts revoked as the docs allow |

A tester, a model, also recorded clients under faults on `d4dc1e1`, with another tester's checker, which caught 15 of 15 falsified answers. Six seeds had 67 resets and 54,755 payments. Five passed. **In seed 1612 a cancelled payment paid.** Its void was posted 0.2 s after a partition began, and a reset gave the quorum to the side that had only the payment. No node that could commit had heard of the void, which is [a stated limit](../docs/payments.md#rivals-and-cancels).

`scenarios/burst.toml` failed once, on `d2ff9a1`, while the machine's load average was near 80: its p99 stayed above 2 s. It passed on `2cafbeb`, and recovered in 26 s.

## The requests behind the last bugs

The audit already raced orders, voids and stops, deposited and claimed, checked every `dropped`, and failed single members. We set it beside the bugs that testers had found, and added what it lacked:

| It now | Since a tester had seen |
|---|---|
| Repeats, corrects and cancels old orders and whole payrolls, also past a table of 40 | A lapsed order that paid twice, and a corrected row that paid beside the old one |
| Looks orders up without posting, and lists payrolls | A node that called a paid order open, and a payroll that was planned from an old table |
| Asks for the receipts of deposits, new and old | A final deposit that turned `reverted` |
| Reads `/v1/movements` at any member | Movements that were `gone` after a gap was filled |
| Pages one key's orders and one exit from `cursor=start` | Statements that left out withdrawals and claims |
| Restores the whole group from old copies, or some members while it wipes the rest | Restored groups that signed from an old log |
| Has an urgent change of the fees overtake a distant one | An urgent change that lost a rule |

`TestDoctoredLookupsAndHistoriesFail` has a false answer for each new rule. The audit still runs no wallet of the product's, so the wallets' own bugs are beyond it. Nor does it change the group's members, or make a gap in the log.

| Nodes of commit | Seed | Verdict |
|---|---|---|
| `16843372` | 650101 | Passed: 13 resets, 263 late repeats, 1,455 lookups and 1,739 movements listed. No payment yielded. |
| `39b28d68` | 650202 | Passed: 15 resets and 252 late repeats. No payment yielded. |
| `69f72b72` | 650303 | Passed: 18 resets and 321 late repeats, with a surge. No batch overtook another, and no payment yielded. |
| `548bb9ef` | 650404 | Passed beside a full CI: 14 resets and 268 late repeats, with a surge and the default table. No payment yielded. |
