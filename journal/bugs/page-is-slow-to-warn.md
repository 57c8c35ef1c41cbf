# The live page showed old or soothing words in trouble

**Found by** a tester, a model, in Chromium.

**How it showed.** It said that all was well for 12 s with no leader of the anchor, and showed two leaders. A held-up change "began" in the past. A cut-off node's lookups gave no warning, a dead node's page went on counting down, and a follower showed linked stake.

**Cause.** The notices had only the node's warnings, which wait to be sure, and the page's parts did not share what they had heard.

**Fix.** The parts share the last overview and the anchor's state, and each of those cases has its own words.

**Cost.** None.

**Test.** `TestThePageWarnsAsSoonAsItsNodeKnows`, in Chromium. A proxy puts those states into a real node's answers.
