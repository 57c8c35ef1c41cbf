# The example wallet showed "gave up" under a live payment, and a void's status under its order

**Found by** a tester, a model that had not written the code, in Chromium.

**How it showed.** With proofs held for 10 s, a red "gave up" stood under a payment that then paid. After a cancel it said "it says committed", of the void.

**Cause.** The page printed the error of a call that it repeats anyway.

**Fix.** A timeout on a sent order reads "Still waiting", and says for which payment.

**Cost.** None.

**Test.** `TestTheExampleWhileNothingBecomesFinal`.
