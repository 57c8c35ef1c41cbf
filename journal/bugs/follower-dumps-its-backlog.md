# A follower sent its whole backlog up at once

**Found by** a model that ran `TestABacklogAtEveryNodeDoesNotSwampItsOwner` with other seeds.

**How it showed.** In five of eight seeds, other senders' p99 passed the test's 5 s. The eight gave 3.9 to 7.7 s.

**Cause.** [Hand-overs were paced](hand-overs-swamp-an-owner.md), but not what a follower first sends its feed. A validator with two followers spent seconds on receiving copies.

**Fix.** Those posts share the pace of hand-overs, nearest nonces first. The rest leave by the outbox, and don't count against the feed. Cancels and newer rivals never wait. The eight seeds now give 2.2 to 3.3 s.

**Cost.** A burst at one follower takes a few blocks to fill batches. At the default `max_batch` the rule binds past 32,768 payments at once.

**Test.** The same, with eight seeds.
