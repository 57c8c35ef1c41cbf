# `--corrected` covered a row that its user had not seen

**Found by.** A tester, a model, by reading.

**How it showed.** A reset undid a corrected row, and a row of the last release paid during the change. The run paid beside it.

**Cause.** The second look compared only the numbers of missing rows.

**Fix.** It compares the rows.

**Cost.** None.

**Test.** `TestAChangedRowNeverPaysBesideTheFirst`.
