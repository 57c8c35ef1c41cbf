# A refused run of `pay.mjs` deleted the record of one that had paid

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** One run hung at a cut-off node while another paid the same ID elsewhere. The first then removed the file, and its repeat paid again.

**Cause.** A first post that was refused was taken to mean that nothing was sent. With our new `--id`, two runs share the file.

**Fix.** An ID's file is never deleted, and has a name that no run without an ID uses.

**Cost.** An ID whose payment was refused keeps that payment until it is dropped.

**Test.** `TestPayFromJavaScript`, in `keepsAnIDThatAnotherRunHasPaid`.
