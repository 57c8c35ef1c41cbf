# After an address was given up, the exchange credited its own old sweeps

**Found by** a tester, a model, on real processes.

**How it showed.** An address was taken off the list, and `book.json.addresses` deleted, as the error advises. Customers then held 1,906 for deposits of 1,006.

**Cause.** The fix for added addresses brought this. With the file gone, every address looked new, so the chain was read again, and judged by today's list.

**Fix.** A second file, `book.json.own`, keeps every address that the book has ever watched, and nothing from those is a deposit.

**Cost.** A later payment from such an address is not credited either.

**Test.** `TestASweepFromAnAddressThatIsGivenUpStaysNoDeposit`.
