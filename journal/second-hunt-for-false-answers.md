# A second hunt for false answers

This hunt launched a chain from the manual alone, and then looked where [the first hunt](false-answers-review.md) had not. Each run is one run, on one busy machine. Only the chosen options were built, and each has a test that failed before it.

## What held on real processes

| Tried | Got |
|---|---|
| The ceremony for four validators, one hidden behind two sentries, with balances that had a byte-order mark, a title, semicolons, `"100,000,000"` and a total | One chain, with every validator voting |
| A payroll of 3,000 rows, killed four times around a reset that rolled all of them back | 3,000 paid. The statement had each payee and reference once, and closed at the balance. |
| The anchor killed, and restored from a copy made before that reset | It got 11 entries back, and signed after 0.3 s |
| From one address at a sentry: 8,500 idle connections, 4,500 waits, 1,200 streams, 200 unfinished binary posts, each in turn | From another address, `/readyz` and a payment together took 0.6 to 0.8 s |
| A follower on IPv6 among IPv4 nodes, with `retain = '0B'` | It linked. Receipts, lists and statements each said that they could not tell, or might be incomplete. |

Listings, binary posts and the light wallet's terms were read, and used only through the wallet. The manual did not say that a listing's result is reversible, and now does. The live page was run only by its own tests. Its test and the TypeScript client's new one have a set of 150, of which 4 run. Each also passed once with 30 running (`-running 30`), and neither was run with more.

## What did not

**A killed payroll paid everyone twice** when run again with another record, as from a copy of the key in another folder. The outcomes file is what shows that a record is missing, and it was written only when a run ended. For the same reason, an older file could say `not_sent` of rows that a killed run had paid. The file is now written before a run sends, with every unpaid row `open`. Writing it for each array would keep more IDs, but rewrites a file of 250,000 rows 250 times, and the first array's IDs already expose any record from before the run.

**One node could make a wallet replace its own payment,** by calling it expired. The Go client did not even look at the clock. The TypeScript client did, but a reverted payment is often past its expiry and still carried.

| Option | Why not, or why |
|---|---|
| One node and the clock | Fails in a reset, which is when it matters. |
| A proof of the drop | There is none while proofs are held, so one lost payment would hold up the wallet for the whole outage. |
| The clock and two nodes | Chosen, in both clients. It is the rule for every other refusal. |

**A hidden validator said that it had five peers** when it had two links, and that all was well on its last sentry. It counted peers heard through envelopes, so an operator could neither confirm the hiding nor notice a mistyped sentry's key. It now counts links, and warns `sentry_down`.

**A follower said that a hidden validator was not voting,** and warned for good that the quorum was at risk, while every validator saw it vote. Its votes go only to the set, and being a hop late it was in none of the certificates that were looked at. Sending them to followers too would make validators work for guests. So a follower now says that it can't see that stake, and leaves the warning to validators.

**A statement of a span that had ended left out a committed payment** while proofs were held, with exit 0. The same export would have differed later. It is now refused until that payment is final. A span that has not ended is partial by nature, and lists what is final.

**The manual's steps for sentries could not be followed in order.** They made the sentries before there was a genesis file, and applied last, which writes `config.toml` afresh and so drops them.

## Left open

Two wallets with one key and separate records can still sign one payment and both report it. Every field of a payment but the expiry is the order's or the chain's, and a proof does not cover the signature. A node's "I have it already" would catch only a wallet that comes second to the same node, and would be one node's word. So only a new field closes it, and the manual now says exactly when it happens, for both clients. It had said "sign in the same second", where the second of expiry is what counts.

A hidden validator's `kestrel_peers_wanted` counts the validators that it never dials, so it stays above `kestrel_peers_linked`.
