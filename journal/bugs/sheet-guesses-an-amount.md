# A sheet's unquoted `5,200` paid 5

**Found by** a model that reviewed the limits of the design.

**How it showed.** Under the headings `amount,reference`, `5,200` and `1,234` were read as an amount and a reference unless the file showed some sign of thousands.

**Cause.** The reader guessed, since [always doubting](valid-row-is-refused.md) had taught scripts to pass `--as-read`.

**Fix.** Such a row is doubted. A row `Total` that matches settles the amounts and no other doubt, so scripts have a narrower answer. The one exception is a sheet whose rows count from 1 to 1,000 or more, where the other reading would leave a hole in the count.

**Cost.** A sheet with amounts under 1,000 and references of three digits needs a total, quotes or `--as-read`.

**Test.** `TestAnAmountWithTwoReadingsIsNeverGuessed`.
