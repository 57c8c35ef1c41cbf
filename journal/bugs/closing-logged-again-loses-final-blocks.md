# A closing that was logged again dropped the last final blocks

**Found by** a tester, a model, on the real programs.

**How it showed.** Validators that read the anchor a second late were killed, the chain closed, and the anchor was restored from a backup. It logged its noted closing again, but the checkpoint stayed ten blocks short. A final payment said `committed`, and no node could prove a claim.

**Cause.** The closing comes before all else that a leader signs, and no proof can follow it. So the blocks that the roll call had brought back were never logged.

**Fix.** The closing's own block is logged as a proof in the same change, if the log has its fork and registrations. The anchor has signed the note, so that needs no quorum.

**Test.** `TestAClosingThatIsLoggedAgainKeepsItsBlockFinal`.
