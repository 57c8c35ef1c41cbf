# With all nodes up, naming one archive makes `wallet history` hang for as long as one of the account's payments is committed and not final

**Found by.** A tester, which was a model, on real processes, in the first version of [joined pages](history-takes-one-nodes-word.md).

**How it showed.** [Its script](../../internal/lab/openbug/testdata/pages/archive-blocks-committed-history/README.md) has the steps.

**Cause.** A lone node's page waited until all its rows were anchored.

**Fix.** Only the anchored part is proved. The rest has what any node that answered lists.

**Cost.** If no other node answers, the rows that are not final are one node's word that none is missing.

**Test.** `TestALoneNodesPageDoesNotWaitForFinality`, which failed first.
