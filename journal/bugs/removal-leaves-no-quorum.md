# `kestrel remove` could stop a running chain

**Found by** a model, while listing what earlier fixes had left.

**How it showed.** One of four validators was down. Without `--node`, the operator removed another for good, and 200 of the remaining 300 could vote.

**Cause.** Only a node knew who votes, and the command need not name one.

**Fix.** Each poll tells the anchor whether its node would vote, and `GET /v1/candidates` gives that to the operator. `remove` always checks it, unless `--fragile` is given. Dead keys may still be removed one by one from a set that has no quorum.

The first version let any key go from such a set. A tester, a model, showed on real processes that the set may only seem so: an absent joiner's registration was waiting, or one voter could not reach the anchor. Now a key whose node polls, or has voted in a new proof, goes only if a quorum stays.

**Cost.** A refusal takes 9 s, in which every node polls again. A validator that is paused or cut off counts as up for 7 s, and one that claims to vote and does not is seen only with `--node`.

**Tests.** `TestARemovalIsCheckedAgainstThoseWhoCanVote`, `TestOnlyADeadKeyIsRemovedFromASetThatKeepsNoQuorum`.

Another tester showed that with 10 s blocks a vote was forgotten between two proofs. It now counts for three block intervals, if that is over 7 s. `TestAVoterThatOnlyProofsShowIsUpBetweenSlowBlocks` holds that.

A third then found that dead keys of such a chain were refused, since their votes outlasted the command's 9 s. The anchor now says how long those still count, and the command waits that out once before it refuses (`TestARemovalWaitsOutTheLastVotesOfDeadKeys`).
