# A restarted anchor joined two histories

**Found by** a tester, a model, on real processes.

**How it showed.** An anchor exited on a second history, and was started again. It skipped to the validators' summary, served the second history's registration as anchored, and bridged a follower across.

**Cause.** The verdict was not saved, and nothing showed that a summary extended the log.

**Fix.** The verdict writes `data/second-history`, and such a folder never starts.

That misses a second history that is stopped before anyone tells it. No hash spans a gap, but a second history is signed after the first has ended. So the anchor refuses a summary that is older than its own last entry.

The next restore had the same flaw: a node that had read the second history could hand it back first. The anchor now takes no entry until over a third has shown its newest proof, or 3 s have passed. At first it answered such a page with 200, and the audit took that for saved; it now answers `not_ready`. It refuses entries that stand before that proof and were signed after it, unless a validator with that very proof brings them, as after a clock was set back.

**Cost.** Dates are weaker than hashes. A backup whose last entry was dated wrongly, past the validators' summary, is taken for a second history. A second history's backup passes if the first went on for hours afterwards. A node on the second history still spoils a restore if it is heard 3 s before any validator, and must then be stopped. [A lineage later took the place of dates](second-history-passes-for-the-first.md).

**Tests.** `TestASecondHistoryIsNotJoinedToTheFirstByASummary`, `TestAHolderOfASecondHistoryCannotSpoilARestore`, `TestAnyoneCanShowALoneAnchorThatItHasAnchoredMore`.
