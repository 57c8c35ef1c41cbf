# A node that went back a release forgot an absent archive

**Found by** a tester, a model, in [the fix for gaps](an-archives-mark-passes-its-gap.md), before any release had it.

**How it showed.** An archive was down, and the validators went back to `1d6938b0`. They pruned what they had kept, and 9 of 12 sampled final payments were gone from every node.

**Cause.** The fix had changed the file of marks under its old name, and had put the gap under the mark's only signature. The earlier build could use neither.

**Fix.** A mark keeps its old signature, and has a second one for the gap, even if there is none. A mark without that never replaces one with it, so no peer can hide a gap. The old file keeps its form, beside a new one.

**Cost.** If an archive goes back, or its marks come only through earlier builds, upgraded nodes hold from its last whole mark, within their room.

**Test.** `TestThisReleaseAndTheOneBeforeReadEachOthersMarks` and `TestANodeKeepsWhateverItHasThatAnArchiveLacks`.
