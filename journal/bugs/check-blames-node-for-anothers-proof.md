# `load` blamed a sound node for another's proof

**Found by** a tester, a model, in the rehearsal of an upgrade.

**How it showed.** A node said `final` and stopped. `load` and `check` then said that it had broken finality, since its proof had no anchored block.

**Cause.** `load` had turned to another node for the proof, and kept what that gave. That node had yet to read the anchor's entry, and rightly proved `committed`.

**Fix.** Another node's proof counts only if it is anchored. The first node's own always counts.

**Cost.** Such a receipt may be counted as unanswered.

**Test.** `TestOnlyTheNodeThatSaidFinalAnswersForAProofThatIsNotAnchored`, which failed before.
