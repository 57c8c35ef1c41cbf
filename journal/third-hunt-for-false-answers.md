# A third hunt for false answers

This hunt looked where [the first](false-answers-review.md) and [second](second-hunt-for-false-answers.md) hunts had not. The chain had four validators,
one of which hid behind a sentry while it ran, and an archive. Nodes pruned within seconds, and one kept 60 s. Each run is one run, on one busy machine.
Only the chosen options were built, and each has a test that failed before it.

## What held on real processes

| Tried | Got |
|---|---|
| A binary post, written from the manual, with an overdraft, two rivals, a repeat, an expired payment, a far nonce and a forgery | Each place had the right outcome, then and when posted again. The listing had the four that entered the batch, and marked the overdraft. |
| The exchange example, down while its nodes pruned | With no archive it stopped and said why. With one it credited each deposit once, a carried one too. |
| The archive killed for about a minute, and then for longer than any peer kept | The first time it replayed from the node that retained by time. The second time it warned `archive_incomplete`, and receipts, lists and statements in the gap each exited 1. |
| A proven balance from a pruned node, an archive, a cut-off node, and with the anchor down | The right figure from the first two, and an error with the cause from the others |
| `/metrics` through held proofs, a reset, a dead sentry and a dead anchor | The warnings that the alerts go by rose and ended with each fault. No scrape fell in the span of `deadline_near`, and the rules were not run against a live Prometheus. |
| The live page in Chromium at a validator, the hidden one and the archive | Right, but for one line below |

A summary takes over 70 minutes to be signed, so the restore from one was tried in a test of the anchor's writer, and not on real processes.

## What did not

**An archive refused a payment that it held.** Posted again, an old payment got `nonce_used`, "before this node's history begins", while a `GET` of its ID said `final`.
Posting is how `Settle`, `pay --nonce` and a resumed payroll learn a fate, so none of them could finish once ordinary nodes had pruned.

| Option | Why not, or why |
|---|---|
| Clients look the ID up after `nonce_used` | Each client would need it, and a replaced payment would still have no proof. |
| The archive answers the post | Chosen. It gives the receipt, or `dropped` with the rival's proof. |

A payment with a used nonce is free to sign, and finding a nonce takes a bisection. So one call gets 256 searches, of which a nonce counts for 32, and the rest get `overloaded`.

**The exchange example never credited deposits that an archive filled in later.** A new book's cursor started after the archive's gap, and moved on. That is the ordinary
order of events, since an exchange starts its archive and its book together. The book now keeps the height from which it read each node, and reads again when that falls.

**An anchor that was restored from a summary took a departed key's old registration.** That put stake in the set whose owner had gone, and `/v1/keys` called its nonce 0.

| Option | Why not, or why |
|---|---|
| Every departed key in the summary | It grows with age, which summaries exist to stop. |
| Sign an epoch into each registration | It changes the released format. |
| A floor on the nonces of keys with no stake | Chosen. No nonce has ever passed the number of registrations, and the summary has that number. It holds through later gaps too. |

The floor is set only if the gap held a registration. A program that assumes nonce 0 for a new key then gets `wrong_nonce`, and must ask.

**A validator that hid on a running chain was not hidden.** It stopped dialing, but went on taking links. It had five peers and one sentry, and said that all was well. The manual asked for a firewall,
but only among the steps for a new chain. A hidden node now closes its port.

**`kestrel_peers_wanted` counted peers that would never be dialed,** at a hidden node and also at every node that it hides from. It now counts those with an address or a link.
The mesh still keeps the whole set, since the pace of pings at both ends of a link follows its size.

**Evidence of double signing was dropped in silence,** at 2,048 cases and also at the fifth against one validator. The warning for such a case rested on a counter in memory, so a restart ended it
with nobody having acknowledged it. The oldest case against whoever has most now makes room, and the count of all cases is on disk.
An acknowledgement that outlives its record is removed at start, or it would cover the next case.

**A follower's page said "3 of 4 validators voting … 33 more can fail"** while all four voted and 133 could. `kestrel status` already said what that leaves out, and the page now does.

## Left open

- An archive that is down for longer than its peers retain has a gap for good, unless one of `archive.sources` has those blocks. It says so, but lists of payments then start after the gap, though it holds older ones.
- With four equal validators and one down, the others give no warning, since exactly three-quarters of the stake votes. Only the dead node's own alert fires.
- `ProvenAccount` of an address with no account tries until its context ends, and then gives the cause.
- `kestrel_payments_total` counts a carried payment again. Its description now says so.
