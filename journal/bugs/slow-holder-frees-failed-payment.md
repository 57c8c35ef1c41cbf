# A slow holder freed a payment that had failed

**Found by** a tester, a model, on real processes.

**How it showed.** The holder sent at 5 Mbit/s. A nonce that had failed paid 30 s after the holder's return, with the payment that needed its money still unread.

**Cause.** [The wait for unread orphans](holder-restart-frees-failed-payment.md) was 16 s from the last whole one. A trace showed it running out while an orphan of 21,000 payments was on its way to four validators. The tester's guess, a moment with no supply, was not seen.

A hole's wait had the same fault. A small orphan that came ahead of its large parent was fed after 16 s, so its payments could fail ahead of their money.

**Fix.** Both waits begin again while a peer that owes an orphan is sending. That lasts for as long as the orphan takes at 12 kB/s, and five minutes at most, unless a whole orphan comes.

**Cost.** A liar that sends other bytes can lengthen those waits by as much, for each orphan that it then gives. The hold on other payments is no longer than it was.

**Tests.** `TestAnOrphanThatIsStillArrivingIsAwaited` and `TestAnOrphanThatIsStillArrivingIsNoHole` failed before. `TestBytesThatMakeNoOrphanAreNotAwaitedForEver` holds the limit. The script did right in its one run at 5 Mbit/s, after 102 s. At 2 Mbit/s the failed payment was still withheld when the script's 120 s ran out.
