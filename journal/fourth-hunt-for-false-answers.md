# A fourth hunt for false answers

This hunt took up what [the third hunt](third-hunt-for-false-answers.md) had left open, on a chain of four validators and two followers with epochs of 6 s.
Each run is one run, on one busy machine. Only the chosen options were built, and each has a test that failed before it.

## What held on real processes

| Tried | Got |
|---|---|
| A registration while proofs were held | `deadline_near` rose at a validator, at a follower and in `/metrics` for the whole last epoch, and gave way to `resetting`. |
| A follower on a 200 MB file system, filled to 20 MB free and then to 3 MB | It refused payments, and a wallet with three nodes went on to another. Then it fell behind, failed `/readyz` and refused reads. Within 5 s of room being freed it had caught up and took a payment, with no restart. |
| Balances, lists and statements across two resets | Each carried payment was listed once, and the statement closed at the balance, at an archive too. |
| A validator with `data/` emptied; another with its whole home from before a reset | Each voted again within seconds, with no evidence against it. |
| The anchor stopped for about a minute, and restored from an older copy | Warnings named it, wallets confirmed nothing, and it got its last entry back. |
| `archive/` as a link to a disk that is not there | The node refused to start. |

Pruning, the exchange example and the live page were not tried by hand this time.

## What did not

**A node with a full disk said that the chain had stopped.** It warned `no_blocks` and `no_quorum`, and listed all five validators as not voting, each with a vote at the newest height.
The runbook then sends the operator to restart healthy validators. The node timed blocks by when they reached its clients, and counted votes by the newest block that it knew.

| Option | Why not, or why |
|---|---|
| No warnings about the chain from a node that is not ready | A node that restarts in a real stall is not ready either, and is the one that is being looked at. |
| Note the head's changes whenever someone asks | With a scrape a minute, a stall would be hidden for a minute. |
| While the ledger is behind, go by how long the next block has been due | Chosen. Consensus knows that already. |

**Its archive said that it had room again, with 3 MB free,** and `archive_stopped` ended. The node had nothing new to give, so the archive's step never looked at the disk, and that counted as success.
Only growth now ends the stop.

**With one of four validators down, the others said that all was well,** though the next failure would stop blocks. The rule did the same for five or six.

| Option | Why not, or why |
|---|---|
| Warn at exactly three-quarters too | It misses sets of five and six. |
| Warn whenever one validator could stop blocks | A set of three, or one with a large stake, would warn for ever. |
| Warn when one could that could not if all were voting | Chosen, beside the old rule, which suits large sets. `register` judges a change in the same way. |

**`register` read the anchor's whole log,** so after a restore that left a gap nobody could join or leave without `--fragile`, which turns the guard off. The log also grows by 17 MB a day, and the command has 30 s.
It now asks for the signed terms, which hold the set. This was found by reading, and the test's gap is a proxy that answers `gone`.

**`register` added stake for a node that was cut off, or whose signing record was at fault.** It asked only whether the node was ready, though its own advice is to wait until all is well.
It now refuses on those warnings and on any other that fails `/readyz`. This too was found by reading, and is tested against a stand-in node.

**A node with a new disk dated an old reset to the moment it caught up,** two minutes late here, and days late on a real chain. The API's `time` is when the node switched, but `status` and the page gave it as the reset's.
Both now say "before" of a reset that the node missed. The anchor's time would be exact, but changes what a released field means, and a node that starts from a summary lacks it.

**`ProvenAccount` of an address with no account ran into its deadline,** so a caller saw an outage where there was an answer. It now returns the refusal once two nodes that are up to date give it, as for a balance.

## Left open

The dead validator that counted as voting for 10 s, and the silence of `register` about stalled proofs, were mended with [the silent faults](silent-faults.md). These two belong to the wallet:

- A statement from a date in the future opens at today's balance.
- The fee account's list says "No payments." beside a balance of fees. Its statement explains that, and the list does not.
