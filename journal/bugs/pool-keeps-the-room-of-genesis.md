# The pool's room went by the `max_batch` of genesis

**Found by** a model that read the code.

**How it showed.** After `max_batch` doubled, the room stayed at 131,072, where a new chain had 262,144.

**Cause.** The pool and the owner's inbox took their limits once.

**Fix.** Both follow the rules at the head. The other values that a node takes from genesis at its start, the block interval and the largest message, are replaced in its first step.

**Cost.** None.

**Test.** `TestTheRoomFollowsTheLargestBatch`. The inbox has none of its own for this.
