# With a fast clock, a payroll's cancel always failed

**Found by.** A tester, a model, on real processes.

**How it showed.** Behind a proxy that was 8 s fast, each cancel exited 1, and the first cost two fees.

**Cause.** The call's own stop seemed to have entered before the call began.

**Fix.** A stop is new only if its batch lies beyond the anchor's checkpoint of the call's start, or a proof from that checkpoint on showed its round open. `ErrStoppedEarlier` and the book's `followup` are gone.

**Cost.** A cancel needs the anchor.

**Test.** `TestAPayrollsCancelSaysWhatTheLedgerProves`.
