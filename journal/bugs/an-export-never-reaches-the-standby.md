# An export never reached PostgreSQL's standby

**Found by** a tester, a model.

**How it showed.** With a silent primary first in the URL, the export warned each minute and wrote nothing.

**Cause.** The first address used up the whole try's minute.

**Fix.** Each address has 5 s, unless the URL sets `connect_timeout`.

**Cost.** A server that takes over 5 s to accept needs that parameter.

**Test.** `TestEachTryConnectsAfreshWithADeadlineAtBothEnds`.
