# One bad cursor from one node ends `Subscribe` for good, and every honest node refuses the cursor that it told the program to save

**Found by.** A tester, which was a model, on real processes, in the first version of [joined pages](history-takes-one-nodes-word.md).

**How it showed.** [Its script](../../internal/lab/openbug/testdata/pages/spoilt-cursor-ends-subscription/README.md) has the steps.

**Cause.** Cursors were compared only by place.

**Fix.** A second node must give the cursor or take it. A lone page's comes from a row or from the anchor.

**Cost.** One more call, if the two differ.

**Test.** `TestOneNodeCannotHideAPaymentFromAPage`, whose new case failed first.
