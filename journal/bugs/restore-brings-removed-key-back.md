# A restore brings a removed key back

**Found by** a tester, a model, on real processes.

**How it shows.** `kestrel remove` exited 0 with a warning while the validators were down. After a restore, the key registered again.

**Cause.** `remove` and `register` only warned if no quorum had saved their entry.

**Fix.** Both exit 3 unless a quorum has saved it within 10 s. A key's record now names its removal and its pending registration, so a repeat waits for the first entry and posts no other.

**Not chosen:** waiting for the reset. An operator who must remove two keys would spend a whole reset on the first, and still have no quorum.

**An exception that was undone.** Every script that rescues a halted chain stopped at its first command, since no quorum can save an entry until all are posted. So for a while `--fragile` let both exit 0, which [was the same bug](fragile-registration-exits-0.md). The status 3 lets such a script go on.

**Cost.** On a halted chain both exit 3 until the reset, though their entries are posted and bring that reset.

**Test.** `TestRegisterAndRemoveFailUntilTheirEntryIsCopiedAndPostItOnce`.
