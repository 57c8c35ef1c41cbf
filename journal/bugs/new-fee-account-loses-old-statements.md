# An account that became the fee account lost its earlier statements

**Found by** a tester, a model, on real processes.

**How it showed.** The statement of a period that had ended was refused after the change.

**Cause.** A statement works back from today's balance, and no list has the fees in it.

**Fix.** Only a period in which the account collects is refused. For an earlier one, the client adds up the later fees from the batches.

**Cost.** That downloads every batch in which the account has collected.

**Test.** `TestANewFeeAccountKeepsItsEarlierStatements`.
