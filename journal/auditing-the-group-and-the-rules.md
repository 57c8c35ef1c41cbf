# Auditing the group and the rules

**Problem.** The audit ran a single anchor under the rules of genesis, and timed nothing to `final`. Reading the manual against `audit/PROMISES.md` showed no rule for the anchor's group, changes of rules, the followers' 5 s, damaged snapshots or watchlists.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Where to judge speed | In a stretch of about 50 s with one fault at a time | Among the mixed faults, where nearly every moment has an excuse |
| How long a member stays away | Until new blocks are final, or 20 s. All eight faults take under 20 s. | A fixed time, which must outlast the bound, and so would take a minute |
| Slack for a busy machine | 1 or 2 s, and three times the delays in the audit's own sleeps and syncs | A large fixed slack, which would pass a slow election on a quiet machine |
| How to read the log | Whole, at each member, and compare | At one member with failover, which a frozen one delays by the call's timeout |

The factor of three is a guess. The delays were under half a second in each run, so no verdict has rested on it.

## Wrong guesses

- **That seeds keep a follower under other followers.** If the seeds are cut off as it starts, it goes to the validators and stays. Two runs had only five polls at the second level, so the drill now restarts it until it is there.
- **That a bit flipped in the oldest snapshot would be felt.** Neither of two nodes noticed, and in one that file was a base on which nothing new rested. The drill now damages all snapshots, with and without their copies.
- **That the old drill always wiped the anchor.** It does so only if a validator has read the whole log, and with every node lagging it gave up after eight tries. That failed seed 339225858 for lack of coverage. It now ends the lags first.

## What it found

Both were caught on `5bcbb0c6` by rules that the audit already had.

- A nonce payment was final, and its key then converted to orders. Nodes with no history of it answered a repost with `key_converted`, where the manual promises `nonce_used`.
- At a follower, the older of two rivals paid, with no node failing. In a directed trial that happened in 29 of 365 tries, against none of 148 at a validator. A void won all of 287.

`bda2a310` mended the first, and `f69c4529` the second.

## The runs

Two or three runs shared four cores of a busy machine, and each took between 8 and 9 minutes. The waits are the longest, in seconds. Two shortened runs, which showed the bugs first, are not listed.

| Nodes of commit | Seed | Final, calm | Final, one fault | Pause for a member | Verdict |
|---|---|---|---|---|---|
| `5bcbb0c6`, the old audit | 339225858 | | | | **Failed**: the anchor was never wiped |
| `5bcbb0c6` | 444055167 | 0.4 | 1.3 | 1.0 | Passed |
| `5bcbb0c6` | 339225858 | 0.4 | 2.8 | 0.8 | Passed |
| `5bcbb0c6` | 650942654 | 0.4 | 1.4 | 0.9 | **Failed**: a follower's rivals |
| `6b7c87df` | 822300452 | 0.9 | 1.0 | 1.0 | **Failed**: the same |
| `bda2a310` | 569927626 | 0.3 | 1.3 | 0.8 | **Failed**: the same |
| `d1a859d6`, with both mended | 822300452 | 1.0 | 1.4 | 0.6 | Passed |
| `d1a859d6` | 340270796 | 0.7 | 1.3 | 0.7 | Passed |
