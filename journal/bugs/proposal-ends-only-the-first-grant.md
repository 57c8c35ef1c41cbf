# A proposal to end two grants ended only the first

**Found by** a tester, a model, on the real programs.

**How it showed.** `control --end hot --end spare --unsigned`, with an unchanged controller, left `spare` able to pay.

**Cause.** Each grant was ended by an order of its own, and the first proposal ended the loop.

**Fix.** All grants that still stand go into one order.

**Cost.** None.

**Tests.** `TestAReplacedKeyGetsNothingByDefault`.
