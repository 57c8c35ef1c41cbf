# Each sender's owed payments keep their sequence

## The problem

The fallback's line had gained one rule for each bug: for blocked funders, failed orders, stops and conversions. A tester, a model, then found six ways in which those rules met and lost or stalled a committed payment, from [a later order](bugs/later-order-starves-withheld-order.md) to [an opening fee](bugs/opening-fee-frees-failed-order.md).

## The design

We could have added six more rules. We stated the aim instead, that a payment which had paid pays again, and kept what follows from it:

- Once a sender has a blocked payment, all its later ones wait. That replaces the rule for stops.
- The line works out balances as the ledger would, with both fees. It used to add up flows, and assume that each pick ended as before.
- Only an order can be put off for having failed, never a conversion. It waits only for its own payer, where one switch used to free all.
- A blocked first order keeps out its key's nonces.

`TestEveryRevokedPaymentThatHadPaidPaysAgain` draws old forks with orders, stops, voids, conversions, failures, deposits, new accounts and gaps. It replays each with random reads, batch sizes, shelving and resends. 2,000 seeds pass. Its first version failed in two seeds, since it let resent copies follow a batch that had been cut short, which no proposer does.

Reading for copies showed one more loss. A resent copy of a payment that waited for a hole could enter, and fail ahead of the hole's money. Proposers now leave it out (`TestNoProposerTakesACopyOfAPaymentThatWaitsForAHole`).

## What it costs

- A sender's later orders wait with a blocked one, though they may be covered.
- Once any payment is in doubt, the line looks up each pick's two accounts. That was not timed.
- A resent payment beyond a hole waits for the hole.

## What is left

A nonce payment or a conversion that had failed can't be moved, and [needed a rule of the ledger](failed-nonce-payments.md).
