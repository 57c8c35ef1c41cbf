# A held payroll's preview called its own payments "another debt"

**Found by** a tester, a model, as a lead.

**How it showed.** Before the payer had given any answer, each unknown payment was listed as "like a row, but another debt". That invites `--held pay`, which pays twice.

**Cause.** The label stood for any candidate with no pair, and there are no pairs until the payer says `skip`.

**Fix.** A candidate that no answer covers is `Undecided`, and is listed as "like a row, and may have paid it".

**Cost.** One field in the preview's JSON.

**Test.** `TestAWalletDoesOnlyWhatItIsAsked`, seen to fail first.
