# TypeScript left some old cancels unbound

**Found by** a tester, a model, on real processes, in the first version of [the fix for cancels by nonce](cancel-by-nonce-binds-only-its-book.md).

**How it showed.** Another device paid a cancelled order.

**Cause.** It read only the listed orders, and only in `pay`.

**Fix.** It reads the shelved ones too, and also after a payroll.

That left the bug for a store with no `names`, as the tester's was. Such a store can't list the shelved orders, the old book only counts them, and their voids carry no salt. So no wallet can find them. It now takes no new order from such a store, and asks for the method. Repeats, resumes and cancels go on. The script's store has gained `names`.

**Cost.** Each wallet reads an old book once, and the owner of such a store writes one method.

**Test.** "so does the first payment" and "a store that can't list the older cancels" in `TestTheBookOfOrders`. The second was seen to fail first. Only the script covers a payroll.
