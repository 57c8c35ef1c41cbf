# A large summary cut validators off from the anchor

**Found by** a tester, a model, on real processes.

**How it showed.** With 10,000 keys and 0.6 Mbit/s, every read timed out after the next summary, and a node missed a reset.

**Cause.** The summary came with every page until the node had it, and a page had 10 s in all.

**Fix.** A page only names the summary. A node fetches it beside its reading, or once and first if it may have to skip. The client limits silence and not the total time, and the anchor's write deadline runs for each 64 KiB.

**Cost.** One more request for each summary.

**Tests.** `TestASummaryThatNeverArrivesHoldsUpNoEntry`, `TestAPageMayTakeLongButNotFallSilent`.
