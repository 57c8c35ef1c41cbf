# A command that the last release left cut short paid again

**Found by** a tester, a model, from reading.

**How it showed.** After the upgrade, the repeat of a killed `wallet pay` with no `--id` paid a second time.

**Cause.** Only this release leaves a file for such an order.

**Fix.** The command also stops at an equal made-up order that the book has as sent and has never seen in a block, and names it.

**Cost.** A program that shares the book holds up an equal command while its own payment is on its way.

**Test.** `TestACommandThatTheLastReleaseLeftCutShortIsNotPaidAgain`, seen to fail first.
