# TypeScript missed the salt of an accented ID

**Found by** a tester, a model, who attacked the fix on real processes.

**How it showed.** An ID in NFD had been paid by nonce. Its repeat with `ifHeld: "pay"` paid again.

**Cause.** Salts were tried only for the plain spelling.

**Fix.** They are tried for each.

**Cost.** None.

**Test.** A story of `model/spelling.ts`.
