# After a sleep, a wallet refused new orders as dated in the future

**Found by** a tester, a model, on real processes.

**How it showed.** A TypeScript wallet paid once, and its device slept for 40 s. It then refused an order of 2 s ago, again and again.

**Cause.** The nodes' last word of the time ages by a clock that stops in a sleep. The wallet meant to ask them before refusing, but did so only once in its life. Go has the same clock.

**Fix.** Both wallets ask the nodes each time before they refuse a date.

**Cost.** One round trip for each refusal.

**Test.** "a device that has slept takes no past date for the future" in `TestTheBookOfOrders`. Go's twin comes from reading.
