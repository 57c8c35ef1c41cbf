# `resume` could throw a plain error after it had sent

**Found by.** A reviewer, a model, by reading.

**How it showed.** A store that failed after the payment gave an error which, by the manual, meant that nothing was sent.

**Cause.** The last read of the order was outside the step that wraps errors.

**Fix.** `resume` and `cancel` throw `Unsettled` for it.

**Cost.** None.

**Test.** The story "a store that fails after resume has sent leaves the order unsettled" in `TestTheBookOfOrders`.
