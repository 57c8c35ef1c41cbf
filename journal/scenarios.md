# Scenarios on real processes

All figures are single runs on a 32-core machine that other work kept busy.

## A passing scenario must show that its fault landed

`crash-mid-rollback` passed at once, but its report showed the new fork anchored 0.01 to 0.04 s after the deadline, while the kills came at random within 100 ms. On loopback the switch and the carry could be over before the first one. It now delays every link by 70 ms and expects the carry to take at least a second; the next run's took 8.2 s, with no receipt revoked. The other minimums in `[expect]`, and the step `expect-stall`, exist for the same reason.

One such expectation was a wrong guess. `partitions` expected a long split, and measured none: the witness dials past the partition, so it saw both sides sign the fork block at once. A split measures when validators switch, not whether they hear each other. The scenario now expects a stall.

## The checks can fail

A short reset with 500 respent nonces was run against two broken builds, through `--node-binary`. With the carry removed it still passed, because the fallback re-included everything ahead of the respends (reset wait 6.8 s). With the fallback removed too, the run failed with 2,200 receipts revoked and the at-most-once promise broken.

## Proxies, not packet filters

Partitions must work with nothing installed but Go, and without root, which rules out network namespaces and packet filters. A proxy can't drop bytes from a TLS stream and then go on, so a cut link holds them, which is also what TCP shows a program. Proxies run only when a step needs them, so benchmarks don't pay for them. Neither alternative was built.

## The fallback is correct and slow

To force it from outside, the only holders of the rolled-back batches stay down until the carry times out. Holders with 27% of the stake then re-included 2,474,699 payments, none revoked, but it took about 270 s from their return. Only a holder's own turn moves them, one batch of 65,536 at a time, and the chain fell to about 0.7 blocks a second meanwhile. Live payments from the same senders wait behind them. The slowness remains: 39 full batches at 27% of the turns need at least 143 blocks.

## Scenarios that were changed, checked again

Every edit in the history of `scenarios/` was reviewed with one question: was the test wrong, and is its replacement as strict?

| Change | After | Verdict |
|---|---|---|
| `fallback` and `deep-restart` piled up at 15,000 a second, not 30,000 (`e0c82f2`) | The nodes fell behind and never recovered. | The system was wrong, and `ce25d88` mends it. Restored. |
| `deep-restart` had 4 validators, not 7; `fallback` had 4 cores a node, not 2 (same commit, whose message says neither) | The same. | Restored. |
| `fallback` waited 120 s, not 60, and counted payments in place of blocks (same commit) | The same. | The wait is restored. Both counts are now expected. |
| `fallback` gave its holders more stake after a minute (`b503a8e`) | A run came within seconds of its limit. | It hid the slow case that the scenario is for. Removed. |
| `partitions` expects a stall, not a split (`ae65305`) | It measured no split. | The test was wrong (see above). No block for 7 s is as strict as no quorum for 5. Kept. |
| `crash-mid-rollback` delays its links (`6e86fd6`) | A pass. | Stricter. Kept. |
| `demo` idles 4 s less (`6e86fd6`) | A pass. | Its faults and expectations are the same. Kept. |

Every run of the restored files:

| Scenario | Commit | Machine | Result |
|---|---|---|---|
| `fallback` | about `1cc992e` | load average 50 to 90 | **Failed.** It held 30,000 a second, but 52,350 live payments were still queued when the run stopped waiting. No receipt was revoked. |
| both | `83c1428` | load average 280 | Starved before their faults began, and interrupted. |
| `fallback` | `0caaf59` | load average about 75 | Passed with about 15 s to spare: 2,540,997 rolled back, reset wait 224 s, none lost. |
| `deep-restart` | `0caaf59` | load average 20 to 60 | Passed: voting 4.2 s after a restart, and 38 s after a wipe. |

So `fallback` has little margin on a busy machine. The cure is a faster fallback, not a longer wait.

Every scenario fails if a payment is lost, as that first run showed, and none sets `allow_revoked`. Three gaps were closed. A reset that the load never measured passed all the checks of a reset, for want of figures. `crash-mid-rollback` did not show that any nonce was respent. And `second-deadline`, `wipe-and-restore` and `registration-flood-held` would have passed with nothing discarded. The three large benchmarks report their waits and set no limit on them.

## A storm that was half sent

`query-storm` passed while its client skipped 930,000 of 1.8 million queries, since nothing checked the rate. The client allowed 32 open queries a node, had no queue, and counted each answer under the lock that also tracks payments.

| Client | Offered a second | Answered: mean; worst second | Reset wait |
|---|---|---|---|
| As it was | 30,000 | about 14,000; not measured | 1.56 s |
| A queue and 64 workers a node, through `http.Client` | 33,000 | 26,155; 19,438 | 1.32 s |
| **The same, each worker on its own connection** | 33,000 | 32,967; 31,592 | 1.28 s |
| The same again, beside four other scenarios | 33,000 | 33,010; 32,645 | 1.13 s |

The machine was busiest in the second run, so the client may not deserve all of the last gain. The scenario expects 30,000 in the worst second, counted as answers arrive: a mean would let a storm pause for the reset and catch up after. It offers a tenth more so that this can be met, and as a benchmark it is in no test.

## Two failures that the system answered

`last-instant-proof` failed once, after passing many times: proofs came back 700 ms before the deadline, and the cluster reset anyway. Provers tried again only at each block or turn, about once a second, so the window could fall between two tries. An urgent proof that is lost is now retried every 200 ms. The scenario is unchanged.

`fallback` had no margin because only holders' turns moved it. A proposer with no orphans now asks one holder for a batch's worth. The same file then re-included about 36,000 payments a second where it had made 14,000, and its reset wait fell from 224 s to 108 s, of which the holders are away for the first 28 (one run each). The simulator used to excuse a payment held by under a tenth of the stake; it now demands it if any one validator holds it.

## What limits the fallback

Of about 105 s, 31 pass before the holders vote, and 2.5 million payments need at least 39 blocks. They took 71, since many were part full. The first guess was that holders read too little from disk, and that a proposer mistook live payments behind a gap for the holder's answer. The timelines show both, but mending them gained nothing: a fuller block only made the next one later.

The limit is the newcomers, who must verify every payment. In a profile with the last option below, signatures were 64% of a newcomer's time, at about 17 µs each, and it used 1.2 of its 2 cores. The rest of each second goes to steps that follow one another: the holder's answer, the build, and storing the batch. A holder spent a further 17% on ordering its salvaged payments.

| Option | Reset wait | The old code |
|---|---|---|
| Keep two batches in the pool, answer before reading more, and wait for a usable answer | 108.4 s | 102.5 s, earlier, on a quieter machine |
| Two batches, borrow while the batch before is voted on, and stream a holder's own ([patch](alternatives/fallback-borrow-ahead.patch)) | 104.0; 99.7 s | 113.0; 105.8 s, side by side, as the machine's load fell from 320 to 20 |

The second gains 6 to 8%, for some 70 more lines and a new way to lose the payments' order: a loan is made to follow a batch that may fail. It was not kept.

The test written for that risk found a fault in the old code. A proposer that borrowed before it held the tip took the first payments to be behind a gap, and proposed later ones ahead of them. A payment could then fail for want of money that an earlier one brings. It now asks once it holds the tip (`TestFallbackKeepsItsOrderWhenProposersLag`: seed 4 failed before, and 150 seeds pass).

## What the load's jobs and races check

With any share, the load also begins ten *jobs* a second, from accounts that it opens for them. A job is one ID that several workers pay or cancel at different nodes, without a word to each other. There are splits, payrolls of up to 2,001 rows, workers that crash halfway, rivals with other terms or another date, and payers that lack the money or get it late. The run fails if a job never ends, or if:

- a row pays twice, after its job's cancel, or on other terms than the job's other rows;
- a transaction breaks the rules as `internal/lab/rules` restates them, or its entries are not just what it did;
- a receipt is untrue, or a proof of a transaction or of a lasting record fails;
- the transfers and postings that a node lists don't add up to a payer's balance and holds.

**`grants = true`** adds five *races* a second to those jobs. A thief spends with a hot key, a subscription or an account's own key while its owner revokes that, or a merchant captures a hold while its payer tries to take it back. The run fails if a key spends past its limit or after its revocation, if a hold is freed before its end, or if a node proves other grants than the model has.

The load's transcript keeps the first two million entries of batches with transactions. After a longer run, some node must still have the rest.
