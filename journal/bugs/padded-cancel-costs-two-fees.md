# The cancel of a padded ID cost two fees

**Found by** a tester, a model, on real processes.

**How it showed.** `wallet cancel 'invoice-7 '` sent two voids.

**Cause.** The command passed the padding on, so the library voided a spelling that no release of the command has signed.

**Fix.** The command trims IDs again. The libraries still end a padded spelling, since their last release signed it.

**Cost.** The command does not find what a library's last release paid with padding, unless the book has it. Nor did its own last release.

**Test.** "a padded ID costs no more" in `TestAWalletDoesOnlyWhatItIsAsked`.
