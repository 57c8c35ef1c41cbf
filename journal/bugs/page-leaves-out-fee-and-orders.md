# The example wallet hid a cancel's fee, cut its list in silence, and dated a payment in the future

**Found by** a tester, a model that had not written the code, in Chromium.

**How it showed.** The fee was never shown, the list fell to about 50 after 100 closed orders, and a held order's match was dated by its expiry.

**Cause.** The page did not say what it left out.

**Fix.** It gives the fee, notes that older closed orders may not be listed, and gives the earliest time at which the match can have been sent.

**Cost.** None.

**Test.** `TestTheExample`, `TestTheExampleSaysOnlyWhatIsTrue`. `TestTheExampleWhileNothingBecomesFinal`.
