# A cancel from the book skipped the spelling that it was given

**Found by** a tester, a model, on real processes.

**How it showed.** The last release and an upgraded laptop both began an order in NFD. The laptop said CANCELLED, and the other payment then paid.

**Cause.** `Cancel` replaced the given key by the book's, which was plain.

**Fix.** It voids the given spelling too, as `CancelOrder` does.

**Cost.** One more fee. The book does not note that this void is owed, so an interrupted cancel must be run again.

**Test.** "is cancelled as given, though the book has the plain spelling" in `TestWhatTheLastReleaseLeftOpenUnderAnotherSpelling`.
