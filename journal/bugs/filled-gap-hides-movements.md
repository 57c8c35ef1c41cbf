# A gap's movements stayed `gone` after it was filled

**Found by** a tester, a model, on the real programs.

**How it showed.** Two members were restored, and a third filled their gap. `/v1/movements` still gave 410 while either of the two led.

**Cause.** A refill added its deposits' outcomes, but left the table of movements empty.

**Fix.** A refill writes those rows too. Each needs the supply that the one before left, and a gap fills from its end. So once the first missing movement comes, the member reads all that was refilled, in order. A start does the same, since a power cut may lose rows.

**Cost.** One more reading of the refill for each gap. Movements after a part that nobody holds stay `gone`, and are only in `/v1/log`.

**Test.** `TestMovementsAreListedOnceTheirGapIsFilled`, which failed before.
