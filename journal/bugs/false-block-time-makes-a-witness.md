# One archive hides a period's payments from `wallet history --from`, with four honest nodes up, by giving a block a false time

**Found by.** A tester, which was a model, on real processes, in the first version of [joined pages](history-takes-one-nodes-word.md).

**How it showed.** [Its script](../../internal/lab/openbug/testdata/pages/false-block-time-makes-a-witness/README.md) has the steps.

**Cause.** The time of a witness's first block came from any node.

**Fix.** It comes from the witness. `ReachesBack` needs as many nodes as a balance does.

**Cost.** None.

**Test.** Only the tester's script, which failed first.
