# `group reform` was ignored after a fast clock

**Found by** a tester, a model, on the real programs.

**How it showed.** The members had last been changed by a clock an hour ahead. The command exited 0, and the member went on waiting for the dead ones.

**Cause.** A list's version is a date, and the command read only its own clock and `config.toml`.

**Fix.** It also reads the published log and Raft's, and goes past both.

**Cost.** The command loads the log. A backup from before the fast clock's list still can't know of it.

**Test.** `TestAReformOutranksAListThatAFastClockDated`.
