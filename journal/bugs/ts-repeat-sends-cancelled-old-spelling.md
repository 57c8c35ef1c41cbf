# TypeScript sent the last release's payment after a cancel

**Found by** a tester, a model, on real processes.

**How it showed.** A page had `"invoice-7 "` open. Another device cancelled `invoice-7`, and the repeat paid.

**Cause.** `resume` had a case for this, and `pay` had none.

**Fix.** An order has [one identity](../one-identity-for-an-order.md). `pay` never sends a payment under a former spelling.

**Cost.** The fee of a forward.

**Test.** The story "what it left open is not repeated after a cancel" in `TestTheBookOfOrders`.
