# A total with an address was paid

**Found by.** A reviewer, a model.

**How it showed.** The manual listed it as a risk.

**Cause.** Any line with an address and an amount was a row.

**Fix.** A row that is labelled as a total, or that equals the sum of the others, is a doubt. Two equal rows, and three in the ratio 1:1:2 or 1:2:3, are too common to doubt without a label.

**Cost.** A sound row that equals the sum needs `--as-read`.

**Test.** `TestARowThatMayBeATotalIsDoubted`.
