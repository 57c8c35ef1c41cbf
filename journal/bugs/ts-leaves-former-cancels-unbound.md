# TypeScript left some old cancels unbound

**Found by** a tester, a model, on real processes, in the first version of [the fix for cancels by nonce](cancel-by-nonce-binds-only-its-book.md).

**How it showed.** Another device paid a cancelled order.

**Cause.** It read only the listed orders, and only in `pay`.

**Fix.** It reads the shelved ones too, and also after a payroll.

**Cost.** Each wallet reads an old book once. A store with no `names` can't list its shelved orders, so the bug remains there, as in the tester's script.

**Test.** "so does the first payment" in `TestTheBookOfOrders`, which does not cover the payroll.
