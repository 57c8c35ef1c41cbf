# A holder that died and returned started no pause

**Found by** a tester, a model, on real processes.

**How it showed.** A holder was down for 12 s in mid-replay. Three seconds after its return, while it was sending its orphans, a rival beat one of their payments. Nobody lied.

**Cause.** The tester blamed the lack of a new tip. In truth an orphan beyond all those read did start a pause. But at ten blocks a second empty batches lie between the others, and need no holder. So the replay had read on to the tip, and all that was left were holes, whose filling counted for nothing.

**Fix.** On protocol 9, an instalment that fills the first hole counts as an orphan that came, and resumes the pause within its allowance, which gains the time that the carry has not used. That pause waits anew for each hole ahead of it, so a liar can't end it by passing them again. See [the design](../returning-holders.md).

**Cost.** New payments wait for another silence each time that a holder dies. An entry that waited in front of a hole looks like a hole to the ledger, so its end can cost one silence too.

**Tests.** `TestAHolderThatReturnsResumesThePause`, `TestNoPauseResumesBeyondItsAllowance`, `TestAResumedPauseGetsTheTimeThatTheCarryLeft` and `TestAHolderThatDiesAndReturnsLosesNoPaymentToARival`.
