# While the other node is down, one node hides fresh final payments from a page that is said to be whole from block 2

**Found by.** A tester, which was a model, on real processes, in the first version of [joined pages](history-takes-one-nodes-word.md).

**How it showed.** [Its script](../../internal/lab/openbug/testdata/pages/lone-lister-picks-its-own-span/README.md) has the steps.

**Cause.** Nothing tied the scan's end to `FromHeight`.

**Fix.** `FromHeight` is raised past the anchor's block for that end.

**Cost.** One call to the anchor.

**Test.** `TestOneNodeCannotHideAPaymentFromAPage`, whose new case failed first.
