# Taking `Replica` apart

## The problem

`Replica` had grown to 262 methods. Pruning, the check of a batch, the time of a block and the handling of locks could be tested only through the simulator, since any method could reach any field. Three schedulers checked batches, six places collected payments' signatures, and four kept their own list of barred peers.

## The method

Each step moved one whole job into a machine with its own tests. After each, 114 seeds (80 random, 30 with a coalition, 4 with a load) were run with `-trace` before and after, and their hashes compared. A trace holds every message and log line, and starting a job draws on the seed's dice, so even two jobs that swap places change it. It says nothing of paths that those seeds never take, or of speed on a real machine, which was not measured.

| Step | Methods after | Traces that changed |
|---|---|---|
| At the start | 262 | |
| `pace`: when a block is due, and which wait a batch earns | 259 | 0 |
| `upkeep` and `headstate`, on a shared `jobs` | 240 | 0 |
| `checker`, on `ledger.Signatures` | 233 | 0 |
| `network`, `bars` and `receive.go` | 216 | 11 |
| The anchor's feed, `blocklog` and the server of requests | 204 | 0 |
| `evidence` | 192 | 0 |
| `proposals`, `fallback` and a start's history | 186 | 0 |
| The signer's queue, the sender of proofs, and `spread`'s signatures | 183 | 0 |

| | Before | After |
|---|---|---|
| Files directly in `internal/replica`, without tests | 43 | 34 |
| Their lines | 4,743 | 3,021 |
| Lines with the machines below, but for `spread` | 12,146 | 13,429 |
| Fields of `height` | 30 | 21 |
| Files that use `r.height` | 24 | 24 |
| Places that have a node's verifier check payments | 6 | 1 |
| Kinds of list for barred peers | 4 | 1 |
| `if`s that act in their first clause, in `replica` and `payments` | 64 | 0 |

So the whole grew by a tenth: a machine's `Config` spells out what it used to reach unseen.

## Choices

**Machines start their own jobs.** The older ones return work for the replica to run, which takes a method of `Replica` for each kind of job. That was much of what had to go. The new ones are given a `jobs.Runner`, still have no goroutine, and are tested with a queue that the test drains.

**A message has one subject.** A status, votes and the anchor's entries ride along and are read first. `receive.go` then hands the subject to its one handler. With a panic added for a second subject, no honest node sent one in 500 random and 150 coalition seeds.

| For a message with several subjects | Verdict |
|---|---|
| Refuse it | Several of the simulator's liars mix subjects, and their tests would go on passing with the attack thrown away unread. |
| One Go type for each kind | It would have changed the codec, the overlay and every adversary, for the same handlers. Not built. |
| Take it as so many messages | Chosen. The sender could have sent them apart in any order, so no handler may depend on another's turn. |

The 11 traces that changed have two causes. Votes are now read before a ping or report that they ride with, and a liar's second kind of payment data is read where it used to be ignored. With just those two undone, all 114 were the same as before.

**The checker still has two paces.** A fresh batch is checked a lot at a time, and only while it is wanted. Old batches go two jobs at a time, with about 16,000 signatures in each. One queue for both would put a vote behind a backlog, so they share only the record, the line of waiting bodies and the outcome. A fresh body is still unpacked in one job and hashed in the next. Joining them would save a pass of the loop, but changes the traces.

**Forgers share a kind of list, not one list.** A peer that relays a bad shard should not lose its bulletins too. One thing changed: a guest's bar of a second now outlasts its link.

## What is left

`propose.go` and the views that `startup`, `reset` and `registrations` are given make up a third of the methods that remain. About a dozen methods only forward a call. Inlining them would lower the count and teach nothing.

One load seed seemed to change at the first step. It failed both before and after, and its report printed a pointer.

## A fresh reader

A model that had not seen the project was given the README and 20 minutes. From five pages it outlined correctly how a payment reaches a block, what happens in overload and what a joiner does, and it named a file for each step. It then checked itself against the code.

| It got wrong, or could not find | Mended |
|---|---|
| Five steps had no file in the architecture's tables: witnesses, the choice of route, a first start, later verifying, and signing custody | Rows added |
| It took a queue for eight batches. With the default `max_batch` it is half of one. | The number comes first |
| The manual left out that owners' stakes are capped, when a chain turns quiet again, when a joiner begins to verify, and the 429 for a full disk | A clause each |
| "Level with the chain", "the signing set" and "17 times" meant nothing to it | Reworded |
