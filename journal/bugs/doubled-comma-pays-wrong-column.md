# A comma at the end of a name still pays the wrong column

**Found by** a model that tried to break the fixes on the real programs.

**How it showed.** A payroll paid the column before the amount, though stray commas were already refused.

**Cause.** It is another road to [the stray comma](stray-comma-pays-the-wrong-column.md): the split left an empty cell.

**Fix.** That file has the fix.

**Cost.** As there.

**Test.** As there. The script passes.
