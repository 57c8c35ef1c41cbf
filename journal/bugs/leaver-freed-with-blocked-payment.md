# A revoked payment behind a gap was given up as done

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** A reset revoked a sender's nonces 0 and 1, and nonce 0 expired before the holder was back. The holder then said that it was free to stop. After the validators had restarted and the wallet had filled the gap, nonce 1 was never re-included, even with the holder up.

**Cause.** The fallback looked only at the payments that could enter a batch at once. With none, it marked the orphans done, though the pools still held blocked ones, in memory only.

**Fix.** The pool counts the blocked ones too. While there are any, the orphans are not done, and a node that has them on disk keeps, reports and serves them. A validator that restarts reads them again.

**Cost.** Such a holder keeps those files, and is `still_needed`, until those payments are included or expire, which can take an hour.

**Test.** `TestARevokedPaymentBehindAGapOutlastsRestarts`. The tester's script passes, with the holder told to stop and with it staying.
