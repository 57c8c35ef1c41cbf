# The ledger's rules change by batch

## The problem

The fee, its account and the largest batch were hashed into the chain ID and copied into each part at its start. Wallets worked every fee out from the genesis file. A change has to take effect once, at the same point on every node, though a reset may carry its batch or discard it. Nothing here was chosen by timing, and the options that lost were not built.

## Where a change is in a batch

| Option | Why it lost or won |
|---|---|
| A cursor that points into the anchor's log | Replay, loans and snapshots would need the log in order to execute. |
| The new rules as the first entry of an ordinary batch | Voters draft batches from streamed parts, which begin before the change is due. Parts, limits and rations would each need a case for it. |
| **A batch of its own, which carries the rules** | No batch has two sets of rules, and the path of payments is unchanged. It costs one round of votes for each change. |

The first design dated that batch as its parent, and waited until the parent's time had passed the change's date. A review on paper found that the first batch after a halt, or after a failed carry, would then charge a fee that had long been lowered. The batch is now dated by the change, and goes first.

The first design also put a rise behind the fallback's owed payments. That protects nobody, since the notice outlasts every payment that was sent before it, and an owed payment from a new fee account would have waited for the change that waited for it.

Voters don't force a change in, as they do a registration. Any honest proposer makes it, and nothing is lost in the few turns between.

## A change that a node has not read of

A hostile old set can certify a batch with rules of its own, so a node must refuse one that its log lacks. But the node may only be behind. It marks the batch invalid, which ends a carry's wait at once, and takes that back when its log gains a change. Fetching the batch again and again would have blamed honest sources.

The first version missed that the change and the proof which anchors its batch can come in one read of the log. The node then found an anchored batch invalid, and stopped before it had tried again. The simulator showed that in 8 of 600 seeds. A node now draws no conclusion from such a batch while a new try is on its way, and takes back its verdict on the descendants too.

## Proving a fee

| Option | Why it lost or won |
|---|---|
| The fee in each receipt's leaf | Released wallets would refuse every proof after the first change. |
| Reading the anchor's log | It has the dates, but not the batches, and wallets don't follow it. |
| **The list of changes under the ledger's root** | One small proof gives the fee of every batch so far, from any node, whatever it has pruned. |

The list can't show which payments opened an account. A mark in the body alone would have kept released wallets working, but a node could then lie about it, and shift a statement's opening balance. So it is in the receipt's leaf, and only on a chain that charges for opening.

## The ration's default

New chains were to get 1,000 new accounts a second, and old ones to keep 100. Only a field in the genesis file could tell the two apart, and released wallets can't read a file that has one. So the default is 1,000 for all. The ration is a proposer's policy, and no batch's validity depends on it.

## The finer rules

The manual leaves these out, since only a reader of the code needs them.

**A fee does not rise on a payment that was sent before the rise was enacted.** A node takes no payment that lasts over an hour. A batch allows one minute more for clocks, and the default notice period is longer. A shorter period, which is meant for test chains, gives up this promise. When a wallet signs an order again later, the new payment pays the fee of its own time.

The ledger's rules go by batch, and not by height, because a reset can carry many batches in one block. Once the anchor's log says that a change has begun, the next honest proposer puts it in a batch of its own, ahead of all payments. The new rules hold from the following batch, which does not wait for the block interval. A hostile proposer can leave a change out only in its own turns.

The batch holds the new rules, so a node can replay its stored batches without the anchor's log. But a node stores such a batch only if its own copy of the log has enacted that very change. So a hostile old set can't get a change of its own carried through a reset.

A carried batch keeps the rules that it was made under, and a carried change stays made. If a reset discards the change for good, the new fork makes it again first. A revoked payment [pays the fee that it had paid](replay.md#fees).

A smaller `order_table` raises the table's floor with the next batch that has orders. A larger table never lowers the floor.

Changes of [the ledger's rules](../docs/rules.md#the-rules) begin in the sequence of their dates, so an urgent one overtakes a distant one. One that is held up past its date holds back those after it.

Each step is [an entry in the anchor's log](../docs/ledger-bytes.md#a-change-of-rules), so the rules follow from the log alone, whichever fork survives. An approval is good for one proposal, at one place in one chain's log, so nobody can use it after a withdrawal.

A restore of the anchor can lose only steps that no quorum has saved, and `approve` and `withdraw` warn of that. It never loses the enactment of a change that has begun. A summary keeps the open proposal and every enacted change.
