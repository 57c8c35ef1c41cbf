# A shelf that had been read again kept a failed payment withheld

**Found by** a model, in seeds 666 and 2256 of the random stories. It was not run on real processes.

**How it showed.** A payment that had failed waited for money behind another sender's gap, which could be closed only after it. That wait should end in a minute. It went on, and in one story 21 payments that had paid were held up behind it.

**Cause.** The minute does not count while orphans are shelved. The pool took that from the shelf's hashes, which stay for as long as anything is owed.

**Fix.** It goes by the orphans that have yet to be read again.

**Cost.** None. The payment that was waited for may then fail, as [it does with no shelf](no-batch-reaches-the-payment-to-yield-to.md).

**Test.** `TestAPaymentThatHadFailedWaitsForNoGapForLong` failed before, in its case with a shelf.
