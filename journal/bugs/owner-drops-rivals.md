# An owner dropped accepted cancels in silence

**Found by** a tester, a model, with five senders that each cancelled 1,000 payments in one second.

**How it showed.** Every void was answered `pending`, and about 1,970 of the 5,000 cancelled payments paid.

**Cause.** The limit of 1,024 rivals between blocks held for hand-overs too, and an owner has them from many nodes. The nodes that had accepted the voids parked them behind the gap, and never sent them again.

**Fix.** A void that cancels a payment takes that payment's room, so it is exempt from the limits on rivals and from the horizon. That happens once for each payment that was let in, which bounds the work. Notices have an inbox of their own, and are repeated, so one that finds no room comes again. That also brings other rivals through the limit, a little later.

**A wrong first idea** was to exempt the void and keep the payment beneath it. A client could then fill a queue as far as the horizon allows, void it all, and so double it and close the door to everyone.

**Cost.** See [the bug beside it](old-rival-wins.md).

**Tests.** `TestNoLimitKeepsOutAVoidThatCancels`, and the lost messages of `TestTheWinningRivalIsSpreadInAnyOrderOfDelivery`.
