# The live page called a cancel paid, and left out fees

**Found by** a tester, a model, in Chromium.

**How it showed.** Deposits and withdrawals had no name, and an account's rows did not add up to its balance. A deposit's ID, such as 42, showed that block.

**Cause.** The page knew only plain payments.

**Fix.** It names each kind in a payment's view, an account's rows and a block's, with each fee. It also finds a deposit by its own ID.

**Cost.** None.

**Test.** `TestThePageCallsThingsWhatTheyAre`, in Chromium.
