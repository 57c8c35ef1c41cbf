# An older rival paid, if both were posted to a follower

**Found by** an auditor, a model, on real processes.

**How it showed.** Two payments for one nonce were posted to one node, behind a gap and over 0.6 s apart, and the gap was closed a second later. The manual says that the newer wins. At a follower the older paid in 29 of 365 tries, and at a validator in none of 148.

**Cause.** A follower gave a new payment only to its feed. The other upstream could hold the older rival, because it had been the feed until the two changed places, or had been handed it as overdue. In the first case it was never told of the newer one, and in the second only at the follower's next beat. So it went on offering the older.

**Fix.** A payment that ousts a rival goes to both upstreams at once, and so does every void. With the same script, the older paid in none of 374 tries.

**Left.** An upstream that the follower has left altogether keeps the older payment, and hears no more from it. Only a void, which goes to every validator, is sure to end that copy.

**Test.** `TestANewerRivalReachesTheUpstreamThatWasTheFeedBefore`.
