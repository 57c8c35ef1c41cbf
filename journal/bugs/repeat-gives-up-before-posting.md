# The limit on signing ended a repeat

**Found by** a tester, a model, on real processes.

**How it showed.** With its first two nodes frozen, each repeat of `wallet pay` gave up at 15 s, and posted nothing.

**Cause.** [Our own fix](failed-recall-is-never-retried.md) put the recall before the notice that stops that timer.

**Fix.** The timer does not run for an order that an earlier run has sent.

**Cost.** On a chain that is down, such a repeat takes its whole `--timeout` to say so.

**Test.** `TestTheLimitOnSigningEndsNoRepeat`, seen to fail first.
