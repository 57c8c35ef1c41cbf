# An overruled cap or epoch took hold after a change of leader

**Found by** a tester, a model, on the real programs. Its second script is `overruled-epoch-holds-after-leader-change`.

**How it showed.** The leader died between the entries that began a mistake and its repair. The next one paid a claim of 499,000 by the wrong cap, or began an epoch of a day.

**Cause.** They were two commands, and a new leader must hear a quorum before it begins anything.

**Fix.** [They are one command](mistake-begins-while-its-repair-is-held.md).

**Cost.** None.

**Test.** `TestNoOverruledValueIsInForceAfterAnOutageOverSeveralChanges`.
