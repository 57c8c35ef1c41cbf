# A later TypeScript payment made a cancelled order pay

**Found by.** A tester, a model that had not written the code, on real processes.

**How it showed.** Nodes refused the order's void, and the next payment closed the gap below it.

**Cause.** Only the cancel's own wait heeded that refusal.

**Fix.** Before any post, the wallet looks for cancelled orders above it. It posts their voids to every node, needs two to take them all, and gives them 3 s to spread. Only then does it use a lower nonce. Refusing the later payment instead would gain nothing, since the repeated cancel must take these very steps.

**Cost.** Such a call waits 3 s.

**Test.** The story "a later payment releases no order whose void was refused" in `TestTheBookOfOrders`.
