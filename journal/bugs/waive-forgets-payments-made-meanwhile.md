# A waiver gave up payments that were made while it ran

**Found by** a tester, a model, on real processes.

**How it showed.** A laptop on a slow link ran `wallet waive` while the office paid invoices. Nothing was pruned, yet it waived a payment, and a repeat of that invoice paid twice.

**Cause.** The wallet caught up to one sight, and then counted the account at a later one.

**Fix.** It takes a census first, and searches afterwards. Only what is missing from before the census can be waived.

**Cost.** Two more proofs for each waiver.

**Test.** `TestAWaiverGivesUpOnlyWhatNoNodeShows`.
