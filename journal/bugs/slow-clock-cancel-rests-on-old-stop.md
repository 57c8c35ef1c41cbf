# With a slow clock, a payroll's cancel rested on an old stop

**Found by.** A tester, a model, on real processes.

**How it showed.** Behind gateways whose dates were a minute slow, a second cancel printed STOPPED, and the resumed rows paid.

**Cause.** A stop counted as this call's if it entered after the call began, by the nodes' unproven dates.

**Fix.** A stop is new only if its batch lies beyond the anchor's checkpoint of the call's start, or a proof from that checkpoint on showed its round open. `ErrStoppedEarlier` and the book's `followup` are gone. `TestShortCommandsGetThrough` then failed: at 160 bytes a second, no call of 4 s could both post a stop and see it final. The stop now goes in the binary form, which is under half as long.

**Cost.** A cancel needs the anchor. Calls that are shorter than a wait for finality never exit 0, though their stops enter.

**Test.** `TestAPayrollsCancelSaysWhatTheLedgerProves`.
