# A stream missed the drops of orphans that were announced late

**Found by** a tester, a model, by reading.

**How it showed.** After a stranded loan, a payment became `dropped` with no event on an open stream.

**Cause.** A stream listed an account's orphans only after a `reset` event.

**Fix.** It lists them again whenever a batch has been discarded since. It still sends no `reverted` for a block that it never announced.

**Cost.** None.

**Test.** `TestAStreamTellsOfADropInAnOrphanThatIsAnnouncedLate` failed before.
