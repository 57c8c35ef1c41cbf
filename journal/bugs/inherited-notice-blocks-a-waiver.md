# A notice from before a start, and a latecomer's waiver, wait for each other

**Found by** a tester, a model, on real processes. **Open.**

**How it shows.** One validator of four holds a reset that a restore lost, and another is down. The anchor restarts with a notice pending. The roll call ends, and the chain stays halted. Nothing is lost.

**Cause.** The notice needs the latecomer. Its waiver needs the anchor to pass the lost fork. And the anchor opens no fork while such a notice waits, since its block may be final.

**Not tried,** for want of time. Logging the block without the latecomer would bring back [a rollback](second-restore-revives-a-lost-reset.md). The runbook has the tester's way out, which worked in both runs.

**Test.** `TestOpenAPendingNoticeAndALostResetWaitForEachOther`.
