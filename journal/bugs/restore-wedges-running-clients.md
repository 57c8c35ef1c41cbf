# After a restore, running clients never believed the anchor again

**Found by** a tester, a model, on real processes, in both clients.

**How it showed.** Validators saw the anchor 4 s late, and it was restored by the manual. A client that had seen its newest entry called it a second history from then on, so nothing was `committed` and no balance was proven.

**Cause.** Clients held the anchor to the hash of its whole log. A restore keeps every final block, but logs the newest one anew if no validator had its entry.

**Fix.** When the hash differs, a client asks what was lost. It goes on if the fork is no lower than its last checkpoint's, and the first proof at or past its last checkpoint has that tip or a descendant of it. Otherwise it refuses as before.

**Cost.** A second history that keeps all of a client's final batches is now believed, as a new client would believe it. A client must still be restarted if a restore lost the entry of its last checkpoint once nodes have pruned the batches after it.

**Test.** `TestAnotherHistoryIsBelievedOnlyIfItLosesNoFinalBlock`, and a story in `TestTheBookOfOrders`, both seen to fail first. The former replaces `TestTheHeadOfAnotherHistoryIsRefused`, two of whose three histories had the same blocks under other dates, which is what a sound restore gives. They now have other batches, and a fourth has lost a fork that had anchored.

**The first fix was too strict.** It refused any lower fork, and a second tester showed that a restore can lose a reset which no node had. TypeScript's floor and the Go book also kept that fork for good, so `pending` called committed payments reverted. Both now follow the anchor's last word. `TestTheBookForgetsAForkThatARestoreLost` and another story hold that, and were seen to fail first.
