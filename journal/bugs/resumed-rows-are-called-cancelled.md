# Rows were called cancelled while another device had them on their way

**Found by.** A tester, which was a model, by reading.

**How it showed.** After another device's `--cancelled pay`, Go's `--cancelled skip` and TypeScript said `cancelled`.

**Cause.** They went by the stop, and ignored the same sheet's seal after it.

**Fix.** Both refuse for as long as rows from that seal can enter.

**Cost.** Up to 20 minutes of refusals, or another cancel, if that run has died.

**Test.** `TestASkipCallsNoRowCancelledThatAnotherDeviceHasResumed` and `seesAResumedPayroll`, which failed first.
