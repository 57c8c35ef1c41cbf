# A padded payroll blocked TypeScript's undated orders

**Found by.** A fixer, which was a model.

**How it showed.** Once the payroll's payments were forgotten, an undated order gave up.

**Cause.** The register did not know the stop of the padded name, nor a seal's renewal.

**Fix.** It learns each seal and stop from its proof.

**Cost.** None.

**Test.** `TestAPaddedPayrollBlocksNoUndatedOrder`, which failed first.
