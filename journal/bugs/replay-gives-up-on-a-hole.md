# The replay gave up on a missing orphan after five minutes

**Found by** a tester, a model, on real processes. The random stories found the second case, once their holders came and went.

**How it showed.** A holder was away for seven minutes in mid-replay.

1. A payment whose money was in a missing orphan failed for good.
2. Orders passed the hole, and then ended or starved earlier ones in it. That lost an entry in over a tenth of the stories.

An order that was posted again also waited only five minutes for the holder of its money.

**Cause.** Three waits were five minutes long, and the promise is for 70.

**Fix.** Each lasts until the entry's last call. An instalment's `gives_up` is ignored on every protocol, and the orders' longer wait comes with protocol 9.

**Cost.** Behind an orphan that is lost for good, an order waits for up to 20 minutes, with its payer's new ones. An uncovered nonce payment holds up its sender for up to an hour. An uncovered order from before a reset expires, and does not fail, if the old set is never heard. During a roll, an earlier build's proposer loses the round in which it would fail such an entry.

**Tests.** The troubles "the holder comes and goes" of `TestEveryRevokedPaymentThatHadPaidPaysAgain`, two cases of `TestWhatComesOfARevokedPayment`, and `TestAnOrderThatIsSentAgainWaitsForTheOldSet`.
