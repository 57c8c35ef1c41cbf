# Money in and out

## The problem

The supply was the genesis file for ever. Money has to come in once and go out once, though a reset can discard any block that is not anchored, and a restore can lose any entry of the anchor's log that no quorum has saved. Nothing here was chosen by timing, and the options that lost were not built.

## One sequence on both sides

The anchor numbers every movement, and the ledger makes the same ones in the same order. Both keep a count, a rolling hash and a total, so one comparison shows that the books balance. The total is held to 64 bits, and so no balance can overflow, with no check on the path of payments.

Movements are a batch of their own, for the reasons that [a change of rules](rules-by-batch.md) is. It is proposed in the pause after a batch of payments, and dated so that the next one is due as before.

The anchor has no accounts, so it does not know the supply of genesis. An operator's figure could be mistyped, and the genesis file has only a root. So the validators add up their ledgers, and the anchor logs a quorum's sum.

## When a movement counts

A ledger that made a movement which a restore then lost would part from the escrow for good. So a later entry confirms each movement once a quorum has saved it, and neither a caller nor a batch may rely on it before. The simulator fails a build without that wait.

The first version answered refusals at once. A tester, which was a model, made 3,214 deposits through 14 resets and 9 restores. No unit was made or lost, but two deposits were refused for a rival that a restore then lost, and were credited later. It also found that a credited deposit was refused when it came again after the escrow had closed. The anchor now looks the ID up first, and holds a lasting refusal as it holds a success.

## What a claim proves

| Option | Why it lost or won |
|---|---|
| A kind of order that burns money; a claim brings its receipt, and the anchor keeps the paid IDs | Nodes prune receipts, so a withdrawal that nobody claimed in time would be lost. One above the cap could never be paid. Anyone could grow the set of IDs, which every summary would hold. |
| **An ordinary order to an account with no key; a claim brings that account's balance** | A balance can be proved for ever, and paid in parts. The proof shows how many movements its ledger had made, so the anchor subtracts its own later claims and needs no set. Execution, the pool and the wallets' books are unchanged. It costs one account for each address that is paid. |

## Remembering deposits

Summaries have to stay small, so the anchor keeps 24 bytes for each of the last half a million IDs, and refuses whatever it may have forgotten. The first floor was the highest forgotten ID. The tester saw that random IDs, such as a transfer's hash, would then nearly all be refused. A deposit may now have its own date, as an order has, which ranks before the ID.

## Forcing a deposit in

Any honest proposer makes the waiting movements, which is enough on most days. It is not enough after a failed carry: a payment that had spent a deposit would fail if it came back first. So voters refuse a batch of payments while a movement from before the fork is missing, and the same rule bounds a deposit's wait at two epochs. A movement that the ledger can't make holds up no payment.

The fallback's batches follow each other with no pause, and at first movements went between them. In the simulator, a deposit every 0.7 s then made a fallback of 4.1 s take 5.1 s, as the mean of three seeds. Movements that are not due now wait for its end, and it takes 4.4 s.

## Movements in a large fallback

With customers at the escrow and epochs of 5 s, a fallback of 2.7 million took 96 s, against 25 s without them. A hurrying proposer left movements until they were due, so each epoch's start had voters refuse the batch in flight. Proposing them an epoch sooner took it to 37 s. Each figure is one run of `bench/scenarios/reset-fallback-escrow.toml` on 12 busy cores, and the rest of the gap is not explained.

That change was first taken out again. With it, honest proposers put movements first after a reset even without the rule that demands it, so the test of that rule could no longer fail. `TestNoProposerPassesTheDepositsThatAResetDiscarded` now has a hostile proposer, and fails without the rule. Only proposers changed, and voters of the earlier build accept any confirmed movement, so the two builds can run side by side.

On 4 cores of a shared machine, the change showed no gain. The replay ended 68 and 89 s after the holders' return with it, and 71 and 59 s without. Seven nodes on so few cores may hide one, so the gain rests on the single runs above.

## The finer rules

The manual leaves these out, since only a reader of the code needs them.

A lasting refusal of a deposit needs protocol 7, since a member could otherwise go back to a release that heeds no refusal. Until then such a deposit gets `not_ready` with its cause, and may yet be credited.

An ID is up to 100 ASCII characters with no space, and is public. **Either use IDs that rise, or give each deposit the date of its transfer with `--placed`.** Never give the date of the call. The anchor keeps every ID in its log, but a gap leaves it only the last half a million credits and 65,536 refusals from before. After a gap that hid more, it refuses an unknown ID that is dated before the gap's end, or that ranks no higher than a forgotten deposit: by date, then by the ID's length, and then by its spelling.

It normally commits with the next block, though a new one gives way to [the replay](../docs/replay.md). Once it has been confirmed for a whole epoch, validators vote for no batch of payments until it is in. The deposits from before a reset go first on the new fork, so a payment that had spent one does not fail for want of it. An earlier payment of that sender's which had failed [fails again](../docs/replay.md#how-an-entry-ends).

The anchor takes no movement while it runs with [`--alone`](../docs/anchor.md#if-the-validators-are-gone), and answers `overloaded` while thousands of movements have yet to become final.
