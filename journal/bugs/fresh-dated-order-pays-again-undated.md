# A fresh dated order paid again without its date

**Found by** a tester, a model, on real processes.

**How it showed.** A second device repeated the ID with no date, and it paid, if the first order had converted the key or was only committed.

**Cause.** The wallets tried only the seconds that anchored records were signed from. At first only the manual was narrowed.

**Fix.** They also try the 20 minutes that a conversion bars, and the payments that a node lists past the anchored ones. See [the design](../aliases-of-an-order.md). The first version left reverted payments out, which a new test on a devnet showed.

**Cost.** One call for each new undated order, and up to 1,200 more hashes for a key's first 256 orders after its conversion.

**Test.** `TestAnIDThatPaidWithADateIsRefusedWithout`, `TestASecondDevicePaysNothingAgainWhileRealNodesWaitForTheirCarry`, and stories of `model/spelling.ts`, all seen to fail without the fix.
