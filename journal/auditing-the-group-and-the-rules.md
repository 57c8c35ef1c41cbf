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
