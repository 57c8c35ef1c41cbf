# Liars that voted, and vouched for nothing, cut every follower off

**Found by** the simulator, in seed 406 at `6ea81917`.

**How it showed.** One of seven validators rebooted. Two others voted for every block, but answered no survey and signed no word. The chain went on for three minutes, and no follower became ready.

**Cause.** The rebooted node needs firm answers from five others, and got four. While it sits out it signs no word, so followers got four of those too. Every rule for a new fork looked for a chain that had stopped. It was known that liars could keep a node out in this way, and that was harmless until followers came to need a quorum's words.

**Fix.** While one of the set has sat out for 5 s, each validator gathers words. If it keeps up with the chain for 15 s and gets no quorum of them, it asks for a fork, and again after each block. Liars can bring that about only when the honest validators that may sign are no quorum.

**What lost.**

- Letting a recovering node sign words, on paper. If its disk is an old one, its word hides a commit, and a follower says that it is current when it is not.
- Freeing the node once later blocks commit, on paper. Liars can replay old blocks to it slowly, and only a batch's time would show that, which rests on clocks.
- Counting only sitters within two blocks of the head, which we built first. With ten blocks a second, a status is older than that.

**Cost.** Under this attack followers are cut off for about 20 s, and there is one reset. A liar that says it sits out makes validators exchange words, as they would if each had a follower.

**Tests.** `TestLiarsThatVoteAndNeverVouchDoNotCutFollowersOffForGood`, `TestLiarsWhoseWordsTheQuorumCanSpareForceNoRenewal`.
