# In Node 20 an open feed kept memory for every page

**Found by** a tester, a model.

**How it showed.** The heap grew by about 300 bytes a page.

**Cause.** `AbortSignal.any` never leaves its parent's list there.

**Fix.** The library no longer calls it. `childOf` listens to the parent, and leaves when it ends.

**Cost.** None.

**Test.** "a caller's signal keeps nothing of the calls that have ended" in `readers.ts`.
