# One lying node makes `wallet history --oldest` and TypeScript's `history` say that an account has no payments, though honest nodes list them in the same call

**Found by.** A tester, which was a model, on real processes, in the first version of [joined pages](history-takes-one-nodes-word.md).

**How it showed.** [Its script](../../internal/lab/openbug/testdata/pages/second-lister-ends-list-early/README.md) has the steps.

**Cause.** On the second try, a witness's rows beyond the page were ignored.

**Fix.** They set `More`.

**Cost.** A loop until the end may run on, for a busy account on a slow link.

**Test.** Only the tester's script, which failed first.
