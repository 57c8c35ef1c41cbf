# A made-up ID that was cut to its date paid again

**Found by** a second reader of a changed test, a model.

**How it showed.** With no book, `auto-1800000000` passed for a new order.

**Cause.** Its shape was [allowed](own-id-taken-for-made-up.md), since a script may well use `auto-` and the time.

**Fix.** The shape can't tell the two apart, but history can. Both wallets refuse such an ID if an order on the same terms was signed from that very second, and entered at least 4 s later, as a made-up one does.

**Cost.** One more call for an ID of that shape. Once the nodes have pruned the payment, only the book can tell.

**Test.** `TestAMistypedMadeUpIDIsRefused` and its TypeScript story, both seen to fail first.
