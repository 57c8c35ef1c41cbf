# `kestrel remove` could stop a running chain

**Found by** a model, while listing what earlier fixes had left.

**How it showed.** One of four validators was down. Without `--node`, the operator removed another for good, and 200 of the remaining 300 could vote.

**Cause.** Only a node knew who votes, and the command need not name one.

**Fix.** Each poll tells the anchor whether its node would vote, and `GET /v1/candidates` gives that to the operator. `remove` always checks it, unless `--fragile` is given. A chain that has stopped is still no reason to refuse, but it counts as stopped only if too few nodes poll at all, since a node's last word may be seconds old.

**Cost.** A refusal takes 7 s, in which every node polls again. A validator that is paused or cut off counts as up for those 7 s, and one that claims to vote and does not is seen only with `--node`.

**Test.** `TestARemovalIsCheckedAgainstThoseWhoCanVote`.
