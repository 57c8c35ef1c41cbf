# Duties

## The problem

[The last cut](taking-replica-apart.md) left `Replica` with 183 methods. It had 215 at `10d83d2` and 285 at `7757f6f0`. Each new feature had put its rules between the machines, where any method could reach any field and only the simulator could test it. Senders filled in any field of `wire.Message`. The node and the simulator each had their own code for taking the anchor's pages.

## Options

| Option | Why it lost or won |
|---|---|
| Cut out a few more machines | That was done before, and the rest grew back. Not tried again. |
| Several types in one package | Nothing would hold the direction of their calls. Not built. |
| Give each part a copy of what it reads at each step | Several questions take time in proportion to the set, and asking whether a time has come sets the alarm. Asking them all ahead would change behaviour. Not built. |
| **21 packages in one order, each given pointers to those below** | Chosen. The compiler forbids a cycle. |

The methods turned out to be nearly in layers already. What tied them together was `height`, whose fields several jobs wrote, the fork, the counters, and a block log that was nil until the chain opened. The fields and counters went to their owners and the fork to `basis`, and the block log now exists before it is open. The calls that still go upward are `Stored`, `Invalid`, `Pardoned`, `Built` and one counter.

A script made the move from a table of old and new names. It was run again on the newest code just before it landed, so nobody's edit had to be merged by hand.

## Figures

| | `7757f6f0` | After |
|---|---|---|
| Methods of `Replica` | 285 | 31, of which 12 build its parts |
| Files directly in `internal/replica` | 43 | 8 |
| Their lines | 4,483 | 833 |
| Their lines with `duty`, `basis` and `height`, without tests | 4,483 | 5,975 |
| Methods in the largest new package, `propose` | | 27 |
| Tests of that code outside the simulator | 0 | 42 |
| Lines of the product that fill in a `wire.Message` literal | 54 | 0, and a test forbids one |
| Lines directly in `internal/node`, without tests | 2,726 | 2,174 |

So the code grew by a third. Most of that is imports, each `Config` and its wiring, and comments on what is now exported. The later figures include other changes of the same day.

## How we know that nothing changed

Before each of four landings, 80 seeds were run with `-trace` on the change and on its base: 32 plain, 16 with a coalition, 2 with a load, and 6 each with a tree, money, rules, orders and lasting witnesses. Every checksum was the same.

For the large move, the traces of 709 directed runs were compared too. Seventeen differed, all in two tests whose plan holds a function. A trace prints the plan, and so that function's address. Without that line they were the same.

`7757f6f0` wrote the 32 samples in `internal/peer/wire/testdata`, which between them set every field of a message. The typed senders give the same bytes.

The traces say nothing of `wallclock`, `keywatch` and `backfill`, which the simulator does not run. The tests of `internal/node` cover those. Speed was not measured.

## Repeats and dead code

A search for runs of six like lines in the Go code that is not a test found 30 pairs, once imports and struct fields were left out. Most are lists of constants. One was removed: `Env` listed the methods of `network.Links` again. `deadcode -test` found two functions. `openbug.Racy` went, and `client.OpenKey` stayed, since it is for other programs.

## What is left

- `vote`, `forks`, `fetch` and `status` are each given over 20 things. The `Config` shows that coupling, but does not remove it.
- A `Config` is embedded, so a caller can reach through one duty to what it holds. The node and the simulator do so for `Poll.Feed`, `Poll.Copy` and `Poll.Freshness`.
- The duties' tests need four whole replicas, since duties take each other as concrete types.
- `overlay`, `gather` and `network` still trim the fields of a message that they pass on, and the links still take a `*wire.Message`.
- The simulator could run `keywatch` and `wallclock`, but that would change its traces.
