# The exchange never credited a payment that came just before it read a new address

**Found by** a tester, a model, on real processes.

**How it showed.** An address was added to the file and paid 200 before the restart, and 3 after. The customer got 3.

**Cause.** The cursors went on from where the shorter list had left them.

**Fix.** At a start with new addresses, the exchange reads every node again from the chain's start, unless two nodes say that none of them has an account. It remembers the addresses only once the book has saved that.

**Cost.** Such a start reads all of history, and downloads every batch that only one node keeps. An exchange with one node does so for each addition.

**Test.** `TestAnAddedAddressIsCreditedWithWhatItWasPaidBefore`.
