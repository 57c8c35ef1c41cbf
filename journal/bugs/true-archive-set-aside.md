# An archive that missed a restore and a new key sets its true history aside

**Found by** a model that tested the real programs.

**How it showed.** An archive alone read an entry that a restore then lost, and was down while the anchor's key was replaced. If the anchor was slow to answer its next start, it moved its whole archive aside, and its log said to delete that.

**Cause.** Any log that a later key disowned counted as a thief's. That check raced with the request for a waiver.

**Fix.** The node asks the new key for its last final block. Only if that is denied does it set all aside at once. Otherwise it waits for the anchor's answer about a waiver, and if it gets none that it can take, a confirmed archive still stays. The log no longer says to delete what may be a last copy.

**Cost.** A node whose hand-backs never reach the anchor waits, as any holder of lost entries does. An archive with a false end still loses its true start until sources refill it.

**Test.** `TestANewKeyDoesNotMakeALostEntryAFalseHistory`. The case of a confirmed archive with no waiver has no test.
