# A late copy beat a large cancel in a large set

**Found by** the model that mended [old rivals](old-rival-wins.md), as a limit of that fix.

**How it showed.** Payments waited behind gaps and were cancelled at one node. Seconds later another node was given them again, with those that closed the gaps. Among 32 simulated validators, 73 of 240 paid 6 s after their cancel, and 108 when both nodes were followers.

**Cause.** On a quiet chain a payment goes straight to a proposer, so every validator must know of its void. Telling all multiplies a client's bytes, so it was paced, at about 110 voids a second among 150. Only the owners knew at once.

**Fix.** A node that holds more voids than one beat can send to all sends them to their owners only, and sets `cancelling` in its status. Whoever hears that takes the busy route, on which each payment passes its owner. Validators repeat it for their guests. When few voids are left, those go to all.

**The same mistake.** A follower needs links only to a quorum, so it may be unable to tell a sender's first owner. With a quarter of its links cut, 49 of 240 still paid. An owner that is handed a void now tells the others too.

**What lost.** Sending all voids to each coming proposer would let one client aim every node's backlog at one link, block after block. Letting a proposer refuse senders on a peer's word would let a liar hold anyone up.

**Cost.** While many voids wait, and for 5 s after, all payments take the hop through their owners, and a hostile owner can delay them as on a busy chain. Any client or peer can bring that about for no fee. A hostile proposer already could, with a large batch. A void is no guard against a hostile owner or proposer that has the payment, on either route.

**Tests.** `TestALateCopyLosesToALargeCancel`, in the simulator, replaces a test of bare pools, which have no status. Like that one, it has a case of 500 voids among 150 validators, after 3 s. Whole nodes passed that case before the fix, probably because the voids were still being offered to each proposer. After 6 s, 409 of the 500 paid, so it has that case too. Its first form passed without the fix: the late node had too many payments to offer, and handed them over. `TestAFloodOfVoidsGoesOnlyToOwnersAndItsRestToAll` bounds the sends.
