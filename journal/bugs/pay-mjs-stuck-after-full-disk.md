# After a full disk `pay.mjs` could never be repeated

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** Every repeat said that it was going on with a payment, and then "Unexpected end of JSON input".

**Cause.** The file was made under its name before it was written.

**Fix.** It is written as a draft, and linked into place.

**Cost.** None.

**Test.** `TestPayFromJavaScript`, in `paysAfterAFullDisk`.
