# A cancel that was cut short forgot the plain spelling

**Found by** a tester, a model, on real processes.

**How it showed.** The void of an ID in NFD arrived, `pending` closed the order, and another device then paid it.

**Cause.** Nothing in the book noted the second void.

**Fix.** An order has [one identity](../one-identity-for-an-order.md), and a cancel notes all of its spellings before it sends anything.

**Cost.** `pending` lists each spelling until its void is final.

**Test.** `TestACancelEndsEverySpelling`.
