# Suspension: a chain that outlives dead stake

## The problem

Dead validators kept their seats, so the third death of seven stopped the chain. A loss of over a third waited for an operator to remove each key, and then for up to two epochs more. [docs/suspension.md](../docs/suspension.md) has the rules that came of this.

## Options for the set

An attacker can choose who is suspended, by cutting validators off from the anchor. So no delay or rate makes an unsafe rule safe. A search tried each rule on every small set, with every list and every group of liars. `TestAnyTwoQuorumsShareAThirdWhoeverIsSuspended` runs it on the real code, and must find a flaw in three weaker rules.

| Rule | Liars under a third can | Goes on with, of 150 lost |
|---|---|---|
| Nobody is suspended | Nothing | 49 |
| Unseat the silent | Make a quorum | 149 |
| Unseat up to half | Commit two blocks at a height | 99 |
| A keyless quarter, with "a third" counted of the new total | Pass for a third | 99 |
| **A keyless quarter** | **Nothing** | **99** |

The keyless member is a real row of the set, sorted in by its stake. A field beside the rows would have spared the nodes a few special cases. But released wallets rebuild a set from its rows, and would have refused every certificate five minutes after any validator died. For the same reason `/v1/validators` lists it.

## What a review of the first design found

| Story | Rule |
|---|---|
| Half is suspended. The other half loses the anchor, which still runs, and goes on with a restored copy. The first half returns to the old anchor, which rescues the chain with it. Two histories are final, with no liar. | Witnesses |
| A tenth is suspended, and liars with 30% poll but don't vote. The tenth returns rebooted, and on a halted chain is never able to vote. The chain halts for good, where it would have gone on without suspension. | A stall takes back every suspended key that polls. |
| A hang-up zeroed the time of a key's last poll, so a proxy's restart would have looked like a long silence. | Attendance keeps its own times, and counts only while the leader listens. |
| A poll bears no date, so a replay keeps a dead key alive. | A poll counts only if it lacks no entry older than a minute. On a halted chain that bounds a replay by an epoch. |
| A restore stops between the list and the reset. | They are two commands, and each is decided from the log's state. |
| "Two-thirds of the stake is shared" no longer showed that an old set's liars were no quorum. | The shares are of the whole stake, and the bar is the old set's quorum. |

## Signing twice

Removing such a key was rejected, since a mass restore can make many honest keys sign twice, and removal lowers the whole stake. Suspension is safe for any number. But listing as many as the set could bear would leave it no margin, so they are listed all together or not at all. The first version asked only whether the set under that list had a quorum. A list of everyone is ignored, so the answer was yes, and that list then kept every other suspension out. `TestEvidenceAgainstEveryKeyStopsNothing`

## Wrong guesses

- **That witnesses need only be heard before the rescue.** A poll counts for 10 s. In that time its node can answer another anchor's roll call, so the two-history story still worked with no liar. The rule that holds has no timing in it: witnesses must have *saved* the rescue before its fork has a final block. `TestARescueIsFinalOnlyOnceWitnessesHaveSavedIt`
- **That a cap on the list was needed as well.** A cap of three-fifths leaves a thirtieth in common between a rescue and a roll call of the whole set, but nothing if the old set had suspensions too. Asking that thirtieth of the witnesses covers both, and one by one the list can still grow to two-thirds. A twelfth would have outlived 58% and not two of the reference's large sites. A thirtieth outlives 95 of 150 at once.
- **That a key's time of being unable could run on through its suspension.** A key that a stall had taken back was listed again 30 s later, before it could recover. Its time now starts when it comes off the list.

## Measured

From the loss to the next final payment:

| Set-up | Seconds |
|---|---|
| `scenarios/half-lost.toml`: three of six validators and the anchor's leader freeze. One run, on a busy machine. | 25.7 |
| The simulator: each pair of four sites among ten validators, with two of five members and the leader among them. Twelve runs, in virtual time. | 27.2 to 28.0 |

Of those seconds, 20 are the wait that tells an outage from a restart, and 4.5 are the new fork's wait for reports that the lost half never sends. An election of the anchor's leader adds its own time, since a new leader starts its count afresh.

## The finer rules

The manual leaves these out, since only a reader of the code needs them.

| When | The anchor | The cause that it lists |
|---|---|---|
| A validator has not polled the anchor for `suspend_after`. | Suspends it. | `silent` |
| It has polled, but could not vote for as long. | Suspends it. | `unable` |
| It has signed two values at one position, and a node has posted both. | Suspends it for good. | `signed_twice` |
| A suspended validator has been able to vote for 30 s. | Ends its suspension. | |
| The validators that were heard in the last 20 s are no quorum. | Suspends all that have been silent for 10 s, ends the suspension of all that poll, and resets. | `lost` |
| Nothing has become final for 20 s, and a suspended validator polls. | Ends its suspension and resets, since the chain may need it. It does that at most once in `suspend_after`. | |

The only evidence of silence is each key's own signed polls, since a prover could leave votes out of a certificate. Silence counts only while the anchor's leader runs without a pause, and hears over a third of the stake. So a new or frozen leader, an anchor that is cut off, and a wrong clock suspend nobody. Nor is anyone suspended before the first block is final. The anchor posts a list only if the validators that are left would be a quorum. While nothing becomes final, it suspends nobody unless too few can vote.

Each node also samples every key's *uptime*: for how much of the last day it voted, or while suspended could have. `kestrel status` names those that have been down, and the live page and `uptimes` in `/v1/validators` have them all. It is that node's own view, counts only while blocks come, and starts again with the node. The anchor does not go by it.

A node that sees two votes of one key, for different values at one position, posts them to the anchor. That needs no token. The anchor checks both signatures, and logs the fact `signed-twice-KEY`, whose body is the evidence as `/v1/evidence` gives it. The key must have stake, and the votes must be later than the log's newest summary.

The key then stays on the list, and its operator must [leave and join with a new one](../docs/runbook.md#rotating-a-validators-key). It is not removed, since a second history can make many honest keys sign twice, and removing those would hand the chain to liars. Such keys are listed only if the other validators can go on without them all, and a rescue takes them back if nothing else leaves a quorum.

A rescue therefore needs *witnesses*: validators of the old set that share a thirtieth of the whole stake with each of its quorums. With nobody suspended, that takes over 11/30 of the stake. The anchor rescues only while witnesses poll it, and until they have saved the rescue, it makes no block of the new fork final, confirms no movement of the escrow and begins no change of rules. Any [roll call](../docs/anchor-protocol.md#the-roll-call) of the old set then meets one of them, which either hands the rescue back or no longer counts at the first anchor.

An anchor that signs [`--alone`](../docs/anchor.md#if-the-validators-are-gone) has heard no roll call, and suspends nobody.

With a third of the whole stake hostile, and only honest validators suspended:

| Suspended | Hostile turns | Three in a row | Twelve in a row, which end [a replay's pause](../docs/replay.md#the-pause) |
|---|---|---|---|
| None | 33% | 1 in 27 | 1 in 531,000 |
| A quarter | 44% | 1 in 11 | 1 in 17,000 |
| Half | 67% | 1 in 3 | 1 in 130 |
| Three-fifths | 83% | 1 in 2 | 1 in 9 |

In all but the first row, such liars could also stop the chain by not voting.
