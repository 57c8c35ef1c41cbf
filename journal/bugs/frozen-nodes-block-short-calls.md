# With the first two nodes frozen, the balance never loaded

**Found by** a tester, a model that had not written the code, in Chromium.

**How it showed.** Each 5 s call spent its time on those two, and the next began there again.

**Cause.** Both clients remembered where to start only after a success.

**Fix.** A call that runs out of time leaves the next to start after the node that it had reached. That showed a second fault in TypeScript: a sweep that was cut short could report a refusal that the nodes it had not asked did not share. It now reports none, as in Go.

**Cost.** None.

**Test.** `TestShortCallsGetPastFrozenNodes`, and `TestTheExampleSaysOnlyWhatIsTrue`.
