# Event streams missed `dropped` receipts in silence

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** Of 40,000 payments that expired at once, an open stream got 32,768. A resumed one never heard of its own.

**Cause.** The oldest drops were forgotten in the very step that made them, and a forgotten part of an event was passed over.

**Fix.** The drops of the last block that made any are kept beside the 32,768. A stream that reaches a forgotten part ends with `gone`, and a resume gets 410.

**Cost.** Memory for one block's drops, which were pending a moment before. The test of the bound now needs a second block to see the oldest go.

**Test.** `TestAStreamMissesNoDropOrIsToldSo`.
