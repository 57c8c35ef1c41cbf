# A command with no ID paid twice when it was killed and repeated

**Found by** a tester, a model, on real processes.

**How it showed.** `wallet pay` was killed once a node had its payment, and repeated as the manual said.

**Cause.** Each run made up a new ID, and never looked for an earlier one.

**Fix.** Such an order has a locked file beside the book until its outcome is printed. A repeat that can take the lock goes on with that order. If the order has ended meanwhile, or is old, its payer may know that and mean a second payment, so the command stops and names it. The book's state alone would not do: an order stays `sent` after a command that succeeded at `committed`, and while an equal command is still running.

**Cost.** Two syncs of a folder for each such command. With no book, or on another machine, a repeat still needs the ID.

**Test.** "a command with no ID that was cut short is finished by its repeat" in `TestAWalletDoesOnlyWhatItIsAsked`.
