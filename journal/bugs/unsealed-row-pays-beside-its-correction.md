# A row of the last release pays beside its correction

**Found by** a model, which added its test in `5a4f6e98`.

**How it shows.** The last release has a row of 5 on its way. An upgraded device with another book runs that payroll with the row changed to 4, and both pay.

**Cause.** A device learns of another's run from the payroll's seal. The last release signs rows with no seal, so nothing on the ledger shows a row that has not entered.

**Fix.** None, and the history records no attempt. It ends once all of a key's devices are upgraded, and their rows have entered or expired.

**Test.** `TestOpenAnUnsealedRowPaysBesideItsCorrection`.
