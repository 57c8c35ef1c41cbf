# Pages of grants and holds

## The problem

One proof had to show all of an account's grants and holds. A node made none over 2 MB, and a disk none over 24 MB. One payer passed both in six seconds. A cap alone would not do, since accounts may have grown past it on protocol 8, and a closed chain can't switch a protocol on.

## How a page is proved

| Option | Outcome |
|---|---|
| Longer prefixes of the key | Not built. It needs no new proof, but each further byte splits a prefix into 256, and the keys' first bytes are far from even. Most parts would be empty, and each has a path. |
| Prefixes of any number of bits | Not built. It changes the proof that both libraries check, and the empty parts remain. |
| **Parts that lie side by side** | Built. The trie's hashes already cover each side's length, so a part's path gives its offset. Parts with no gap between them show a whole range, and each is an ordinary proof. |

A reader refuses a page that is not the last and adds under half a megabyte, so a node can't keep it busy with small ones.

## Pages of one state, or of several

The final block moves between two pages. A node could keep the old trie for its reader, but anyone could make it keep many, and a balancer would send the next call elsewhere. So each page is proved at whatever block is final, and at least the one at which the call began. Every grant that stood throughout is listed. The sum of the holds of such an account is exact only if they did not change meanwhile. A closed chain has one state, so a claim is always exact.

## A claim in pages

| Option | Outcome |
|---|---|
| A larger limit on the body | Not built. Anyone could make the anchor hold that much. |
| One request that streams its pages | Not built. The anchor and both libraries give a whole request about 30 s. |
| A payout for each page | Not built. It changes the log, and whoever pays real money would have to add them up. |
| **One request a page, and a tally at the leader** | Built. The tally is a fact of the closed ledger, so repeats add nothing. It begins only with the controller's warrant. A new leader has none, and the wallet starts again. |

## The cap

From protocol 9, voters refuse a fresh batch that adds a grant to an account whose grants take over 12 MiB, or a payroll's hold likewise. That bounds what a balance must download. It goes by the batch's parent, so it needs no count within a batch, and one batch may pass it. A lower cap would have spared new accounts the pages, but 25,000 cards are a fair thing to have.
