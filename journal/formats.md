# Formats that can grow

## The problem

A replicated anchor, orders in the ledger, rules that change and deposits all need new facts in the anchor's entries, in batches and in payments. Each of those is hashed from the fields that a build knows, so an earlier build takes a new field for a forgery. Released wallets hash block headers, batch headers, proof entries and the anchor's terms themselves, and they have to go on verifying proofs. So the shapes were settled once, before any of the four was built. Nothing here was chosen by timing.

## The anchor's entries

| Option | Why it lost or won |
|---|---|
| One more optional field for each kind, as before | An earlier node can't hash the field, so every new kind needs all nodes to stop together. |
| Hash each entry's encoded bytes | It changes the hashes of stored entries, and of the proof entries that released wallets check. |
| **One `fact` field: a kind, opaque bytes and a `binding` bit** | Old entries keep their hashes. A node can check and pass on a kind that it does not know. |

A summary keeps the newest fact of each kind. A kind that has once been binding stays so in summaries. Otherwise a node that starts from a summary would run on rules that a node reading the whole log refuses.

## Batches

A batch has to commit to its table of orders, its rules and its cursor of deposits.

| Option | Why it lost or won |
|---|---|
| New fields in the batch's header | Released wallets would compute another ID, and refuse every proof. |
| Fields in the header that its ID does not cover | Two headers would share an ID, and every reader would need a second check. |
| **A branch in the ledger's root, the annex** | A released verifier sees one more step in an account's path. A ledger with an empty annex keeps its root. |

The annex is `H("kestrel/annex/v1", orders, rules, deposits)`, and a part that is not in use is zero.

The root proves the cursors but does not tell them to a node that executes the batch. A batch moves a cursor by an entry of its body, in the size of a payment, which released wallets never hash. [Changes of rules](rules-by-batch.md) are the first. A deposit then has a receipt and a proof as any payment has.

## Payments

A payment stays 160 bytes, since batches, receipts and the verifier's lanes are laid out by that size. The only bits that no stored payment uses, and that a released client's JSON still reads exactly, are those of the nonce below 2⁵³.

| Nonce | Kind |
|---|---|
| Below 2⁵⁰ | A nonce payment |
| From 2⁵⁰ | Kept for entries that the anchor originates |
| From 2⁵¹ | An order. Two bits give its kind and 49 its number, so a payment and its void name the same order. |
| From 2⁵² | Never valid. A converted account's nonce lies here, and a released wallet would sign it. |

## Blocks

Block headers gain nothing. Turns that depend on who was absent would need an agreed field, which released wallets could not hash. A node's own opinion may shorten a timeout instead.
