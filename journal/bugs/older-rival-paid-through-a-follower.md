# An older rival paid, if both were posted to a follower

**Found by** an auditor, a model, on real processes.

**How it showed.** Two payments for one nonce were posted to one node, behind a gap and over 0.6 s apart, and the gap was closed a second later. The manual says that the newer wins. At a follower the older paid in 29 of 365 tries, and at a validator in none of 148.

**Cause.** A follower gave a new payment only to its feed. The other upstream could hold the older rival, because it had been the feed until the two changed places, or had been handed it as overdue. In the first case it was never told of the newer one, and in the second only at the follower's next beat. So it went on offering the older.

**Fix.** A payment that ousts a rival goes to both upstreams at once, and so does every void. With the same script, the older paid in none of 374 tries.

**Test.** `TestANewerRivalReachesTheUpstreamThatWasTheFeedBefore`.

## An upstream that the follower had left

That fix left a case, with only a warning in the manual. An upstream that the follower had left kept the older payment, and went on offering it. That is not the same as a client that posts to two nodes, since this client posted to one. In the simulator the older paid in 32 of 320 such runs.

**Causes.** The follower never told that upstream. And the older copy could climb another branch late, and then pass for the newer, since rivals ranked by their time of arrival.

**Fix,** with no new message.

- A follower notes which payments it held when it left an upstream. It dials that node again while one of them has a newer rival, and the node takes its posts though it has no place there.
- A follower sends a winner as a notice too. The upstream then keeps it on top against peers and other followers, passes it up in the same way, and proposes it in place of an offered rival.
- A validator whose client's payment is ousted by a notice tells those that it gave the payment to.

| Rule | The older paid in |
|---|---|
| Before | 32 of 320 |
| Tell former upstreams, and let a repeated post go back on top | 2 of 320 |
| The same, and let a peer take back what it sent | 2 of 1,600 |
| Tell former upstreams, and send winners as notices | 1 of 1,040, by an offer that had lain at a proposer |
| The same, and proposers prefer such a winner | 0 of 800 |

The second and third rules lost because nodes that did not know the order corrected each other in circles. With notices, the knowledge flows one way, from the only node that has it.

**Limits.** As with a validator's notices, the follower must reach the holder before the gap closes. It [then remembered](follower-forgets-former-upstreams.md) 32 former upstreams, and 16 for one payment. An upstream of an earlier build that is itself a follower ignores all this.

**Test.** `TestANewerRivalBeatsTheCopyAtAnUpstreamThatWasLeft`.
