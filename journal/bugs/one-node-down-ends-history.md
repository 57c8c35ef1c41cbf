# With one of two honest nodes down, `wallet history` times out for an account with one payment, on a chain of 320 small blocks at 50 ms

**Found by.** A tester, which was a model, on real processes, in the first version of [joined pages](history-takes-one-nodes-word.md).

**How it showed.** [Its script](../../internal/lab/openbug/testdata/pages/one-node-down-ends-history/README.md) has the steps.

**Cause.** The check by totals needed two nodes, and one with every block.

**Fix.** It needs one node, pruned or not.

**Cost.** An account whose payments don't add up at that node still needs the batches.

**Test.** `TestOneNodeCannotHideAPaymentFromAPage`, whose new case failed first.
