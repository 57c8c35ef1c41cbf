# Lines to the anchor

## The problem

Once [a commit stood in for the notice](commits-for-notices.md), each block cost the leader a posted acknowledgement and an answered poll from each of 150 validators. Each had a signature, a request and an answer. Every node heard of a final block from the leader, however far away that was, and only after the leader's whole round among the members. A new leader had to be found by probes.

`bench/callers` plays 150 validators' calls at three real members, over the reference cluster's distances, with a commit every 130 ms. The leader starts in the central site. A wait runs from the commit until every site has the entry.

## What each step gains

Each row adds one step to the row above. A cell is the range of three runs of 5 or 6 s, or of six for the last row, on an idle machine of 32 cores. The cores include the kernel's share.

| Step | Typical wait, ms | Worst, ms | The leader's cores | A follower's |
|---|---|---|---|---|
| Notices, and proofs that queue for one another's answers | 675 to 785 | 1,288 to 1,471 | 0.50 to 0.65 | 0.05 |
| No queue of proofs | 231 to 243 | 318 to 324 | 0.64 to 0.66 | 0.05 |
| Commits, posted | 156 to 157 | 167 to 168 | 0.74 to 0.79 | 0.05 |
| Lines | 154 to 156 | 164 to 172 | 0.35 to 0.44 | 0.09 to 0.13 |
| Followers publish | 128 to 131 | 133 to 145 | 0.34 to 0.45 | 0.09 to 0.13 |

With all steps, the worst wait was 1.11 to 1.15 s through a frozen leader, and 1.21 to 1.29 s through a killed one. A payment's wait for its commit comes on top. In single runs on a busy machine, a frozen leader cost 1.7 s before the lines, and 1.0 or 1.3 s with them and no [measured silence](elections-that-feed-themselves.md). Nobody has found out why a killed leader costs more. Until the followers notice, they say that they have a leader, so nodes post their acknowledgements, which may be the cause.

A profile of the leader with lines is flat. Signatures take 0.08 core, system calls 0.05, and the polls that remain 0.04. So checking acknowledgements in batches, or gathering them by site, could save little, and either adds a wait. A node pays one signature and one packet for each block, where it paid two of each and two answers.

While the central member is down, the other two are 140 ms apart, and the typical wait is 240 to 310 ms. Only one command is in flight at a time, so a block then often waits for the last one's round. Drafting a proof's entry on top of an uncommitted one would save up to 140 ms there. It was not built.

## Choices

- **One call with two open bodies, not an upgraded connection.** It stays inside the server's limits, its API keys and its TLS, with no code of its own for them. A gateway that buffers lets none through, and the node then does as before.
- **The poll stays open.** The first plan was to rest it while a line brought the news. But the poll is also the roll call, the sign of life, the way of notices, and the word on what is saved. So the member merely holds new proofs back from it for a second.
- **A line's entries count as a peer's.** A member that is cut off may hold a reset which a restore has lost. A node that has answered the new roll call must not take it.
- **Only the leader gets acknowledgements.** Sending them to all three would triple the work, to save one round trip at an election. The new leader says that it leads as soon as it has the votes, and needs a round among the members before it can log anything. The acknowledgements and proofs arrive during that round.
- **Lines follow only a group that signs, and the newest.** The first version went by the highest term. An old backup that calls a roll would have drawn every node, and a member with a high term and no leader would have held back every acknowledgement.

## Followers publish

Among three, a follower whose disk has an entry of the present term knows it to be committed, once the leader's disk has it too. The plan was for the leader to sync before it sends. Instead it sends at once, and sends a second message when its sync ends, so the two syncs overlap. `internal/lab/groupmodel` holds the rule in three worlds of about 100,000 states each. It finds a lost entry if the leader has not synced, and if there are five members.

A follower is now often ahead of its leader. So the leader's check that it is current also waits for all that it has synced, and it holds an acknowledgement for a moment if that names an entry which it has yet to apply.

That missed the plain reads of the log and the status, which had never needed the check. A scenario's judge read the log just after its last block was final, and did not find the block. Those reads now wait for any command that is in flight.

## Where the lead sits

Validators tell each member their round trip to it. A member's remoteness is the trip within which a quorum reaches it, plus its trip to the farthest member. At the reference's distances that is 140, 210 and 240 ms, and half of the difference is the gain. The lead moves for 40 ms that have held for 30 s. That time doubles with each move, since a leader's own load can lengthen its trips.

The trip to the nearest member was tried first on paper. It ranked the two best members within 10 ms of each other, though one of them leaves a whole site waiting for 70 ms more.

## The calls that only nodes and commands make

| Call | Answer |
|---|---|
| `GET /v1/status` | For people: the `epoch`, the required `fork`, the `checkpoint`, counts of `registrations`, `next_deadline`, and any `waiting`, `stalled`, `damage` or `token_revoked`. `handovers` lead from `first_key` to `key`. `group` has the `leader`, and the `name`, `url` and `role` of each of the `members`, with `damaged` or `lost_before` if its log is not whole, `clock_ahead_ms` if its clock is over 10 s off, `certificate_ends` if it serves TLS, and the codes of any [`warnings`](../docs/runbook.md#a-member-of-the-anchor-warns). `former` names the last few that were removed. `heard_ms` is the age of the oldest word that `group` has of a member in touch. |
| `GET /v1/log?from=0&limit=2048&wait=0s` | `{"entries"}`. `wait` holds the reply for up to a minute. With `after=HASH`, the `prev` expected next, a log that differs is refused. `summarized` is the length of the newest summary, and a `bridge` leads there if that is past `from`. `lost_before` is the end of a gap. `summary=LEN` adds any longer `summary`. |
| `GET /v1/candidates` † | A validator's token will do. The coming set and the first key outside it: `{"key", "stake", "seated", "up", "able"}` for each, by the polls of the last 7 s. One that is [suspended](../docs/suspension.md) has the cause as `suspended`, and `suspended_since`. A vote in a proof counts as long, or for three blocks, and `vote_lapses_ms` says what is left of that. |
| `GET /v1/challenge` | `{"challenge"}` in base64, for a signed call |
| `POST /v1/requests`, `POST /v1/acknowledgements`, `POST /v1/log` | Nodes ask for a start, an echo or a renewal, give their final supply, have a revoked API key or double signing logged, say that they have saved a commit or a notice, and hand back what a restore has lost. |
| `POST /v1/line?reader=KEY` | A line, which each member answers itself. Both bodies are runs of frames: a length in four bytes, and then CBOR. The node sends `{"holding", "wants_entries", "ping", "trip"}` at least every 2 s, and the member `{"signs", "leads", "led", "reign", "entries", "pong"}` at least every 400 ms. A poll with `lined=1` holds new proofs back for a second. |
| `POST /v1/members/list` | While no member is ready, nodes show each the newest list of members. A backup from before that list takes it, if it has run for 5 s and never heard a majority of its own. It signs by that list only once the validators have handed its entry back, and drops it if its own group answers first. |

## Probes that kept a starved anchor down

The test of 150 callers never ended on one thread under the race detector. Counting its calls showed why. A line beats every 400 ms, and a member that had been quiet for 500 was probed, with the others after it. Once the thread was 100 ms behind, the callers sent 300 to 500 probes a second. A round among the members then took so long that they elected a leader and lost it again and again. A real member on starved cores would draw the same probes from every validator.

A member whose line is open is now judged by that line alone. `TestAMemberWhoseLineFreezesIsLeftWithinASecond` shows that a frozen one is left as soon as before.

| One thread under the race detector, on a loaded machine | Seconds |
|---|---|
| Before | 63, 69, 85; earlier 98, and once not ended after 120 |
| After | 18, 22, 25 |

The members still change their leader there, since the beats alone nearly fill that thread. So CI keeps giving the test several.
