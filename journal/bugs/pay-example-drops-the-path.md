# `pay.mjs` dropped the path of a node's URL

**Found by.** A tester, which was a model, by reading.

**How it showed.** It was not run before the fix.

**Cause.** It resolved an absolute path against the URL.

**Fix.** It appends the path.

**Cost.** None.

**Test.** The example's test of a restart now goes through a gateway with a path.
