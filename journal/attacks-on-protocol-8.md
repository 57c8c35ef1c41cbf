# Attacks on the designs of protocol 8

A model that had written none of them attacked four designs before they were built: the replay, the transactions' format and rules, their path through a node, and the signer. It read each as a sketch and as its author's plan, and then read the code that existed by then: the package `tx`, the ledger's rules, handles, the replay's arrears and the signer's statements. It checked each story against the code of `3a79a525`.

**Only the two stories marked "Run" were run. All the others come from reading,** and no running system was attacked. Each table gives the rule that was proposed to the author. The designs' own entries say what was built.

## Transactions

The worst stories all came from released readers. A transfer is stored as an entry that they already understand, so whatever they assume of an entry still binds us.

| Story | Proposed rule |
|---|---|
| **An ID pays twice (Run, on the released book).** One plan had transfers leave the payer's count alone. But a released wallet counts every proven entry from its key as a payment that it has seen. With one old order pruned, one transfer took the book from lacking one payment to lacking none, after which it takes that order for unpaid. | Each entry from an account raises its count. Postings are from the zero key. |
| **A stranger stops a released payee.** That plan gave a transfer's ID 89 bits of hash, which collide in about 2⁴⁵ tries. A released client refuses a page that lists an ID twice, at every node. | The count goes into the entry's nonce, so IDs are unique by construction. |
| **Every claim is refused.** The trie's root is folded into the supply's hash, which the anchor compares with its log's. A released wallet drops any new field of the proof that it passes on. | The anchor compares only the count and the total of a folded supply. |
| **The escrow never opens,** if the opening sum leaves out the money in holds. | The sum includes them. |
| **A released statement is wrong in silence,** for an account that later collects the fees. It counts one fee for each entry that paid, and a transaction has at least two. | Such an account's pages answer `version_needed`. |
| **Clearing `no_past` corrupts the account.** A batch's change of a nonce was unsigned, and had room for two flags. | The change of the flags is signed. |
| **A dated order gets no proof** on a chain whose only orders are lasting, since the verifier refuses a converted key with no table. | The proof shows that the annex has no table. |

The plan that dropped the count had a good reason: a transfer's ID would then survive any replay. The sketch had the count, but did not say that released wallets need it.

On reading, these held: one spelling for each transaction, the path from a step to its envelope, sums and fees that overflow, stamps beside the floor, the arithmetic of holds and grants, and the check that a batch's entries are just those of its transactions.

## Transactions in a node

A plain payment's signature proves its sender. A transaction's does not, since only the ledger knows who may sign for an account.

| Story | Proposed rule |
|---|---|
| **A stranger's cancel takes a victim's place.** Anyone can sign one with keyholders of their own. A peer's hand-over skips the door, and is no forgery. In a hostile orphan it would hold up the victim's later entries. | A transaction that its payer has not authorised gets no slot, in the pool or the replay. |
| **A paid transaction is called `dropped`.** In a node it looks like an order, whose fate is read from the table. A lasting order has no record there. | Its fate goes by the final trie, and is `gone` where only pruned history could tell. |
| **Honest peers bar each other,** since nodes read the switch of protocol at different moments. | Only senders wait for the switch. Decoders always read both forms. |
| **One peer makes a valid batch invalid,** by giving other bytes for a transaction. | The hashes are checked before any verdict, and a mismatch only means fetching again. |
| **Receivers drop a valid batch,** since one step may pass a small `max_batch`. | Every bound on a message allows for that step. |

## The replay

Most stories use one gap. A stored batch must execute alone, and a carry checks nothing more. So a hostile old set can write whatever a replay's batch may say.

| Story | Proposed rule |
|---|---|
| **A carried batch stops payments.** It sets a pause whose times lie far ahead, for a tip that nobody has. | The ledger checks those times against the batch's own. A pause can end with no certificate or header. |
| **A pause lasts over four times its allowance.** Only a replay's batch used the allowance, 2.5 s at most, and an old set can supply one orphan every 11 s. | Each batch in the pause is charged. |
| **An outage spends the allowance at once,** if it goes by the batches' times alone. And a new allowance in the ledger adds to the carry's. | A batch's charge is capped, and the two share one budget. |
| **Honest voters refuse honest proposals,** since each has its own figure for that budget. | An unchanged figure is always accepted. |
| **One hostile turn loses paid payments, by skipping an orphan.** A has 100. The first orphan has A pay B 100 and B pay it back, and the second has A pay C 100. If the second goes first, the first can never pay. A payment near its expiry allowed the skip, and so did voters that lack history. | A hole is passed only after the silence, and lack of history is no evidence. |
| **One hostile turn uses up a reset's one tip,** with the lowest certificate, or one whose top header it hides. | A tip needs its headers, and can be replaced. |
| **Hostile orphans overcharge pending payments,** with any fee of the past, or an opening fee for a payee that exists. | The fees follow from the orphan's place, and an opening fee from the ledger. |
| **A released scan lists a failed payment as paid,** if a forced failure gets a result byte of its own. | The reason comes from the batch's first entry. |
| **Restated fees break three assumptions:** that a lent state has only enacted changes, that the list of amendments grows with each change, and that the last amendment has the newest number. | Restatements repeat the present number, and loans and undoing allow for them. |
| **Any proposer fails covered payments,** once the fallback's check of yields is deleted. | Voters refuse a fresh batch that yields. |

## The signer

| Story | Proposed rule |
|---|---|
| **A stolen node spends the validator key's money (Run, on the digests).** A transaction's envelope took the tag of the overlay's envelope, which a signer signs for its node over any numbers. One of 216 bytes had the very digest of such a statement. | Transactions get a tag of their own, and a test holds all tags apart. |
| **A key signs twice when a move is rolled back.** The node moves to a new machine, and the signer's memory vouches. Then the signer's disk is restored, and the old machine's memory vouches. No memory has gone back. | A record takes a new name whenever either memory does not vouch. |
| **A key signs twice after moving to a signer,** if the old home is restored while its witness still vouches. | The move overwrites that witness. |
| **A key votes against its lock.** A restored node is refused once, adopts the signer's record, and sends the next ballot in its queue. | After one refusal the node starts afresh. |
| **A restored node hides a commit.** Reports and answers to surveys are not signed, and need no write. | Handshakes and statements name the record too. |
| **A stolen node gets two votes for one position,** since a fork block below the last ballot was signed with no check. | The record keeps the lowest ballot of its fork, and signs only one value there. |
| **A stolen node keeps its links,** by claiming the highest number for its lease. | The signer signs that number. |

One story has no rule. If a signer is restored with its memory while the active node is silent, that looks to a standby like any takeover.

## What to take from it

- No fault was found in a design's main case. Most lay where it met released readers, the carry, or another design.
- A new tag repeated an old one, which was harmless until a signer would sign any bytes under it. Names that must differ need a test.
- A rule in a design should give its reason. The count was dropped because its second purpose was not written down.
