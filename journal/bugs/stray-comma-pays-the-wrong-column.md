# A comma in a name paid a staff number as the amount

**Found by.** A tester, a model, on real processes.

**How it showed.** Under `to,name,staff number,amount,note`, the row `ADDRESS,Bob, Jr.,48211,2500,` paid 48,211, with no doubt.

**Cause.** A row could be longer than the header if its extra cells were empty, as they are when the last column is blank.

**Fix.** The reader tries each row again with up to four neighbouring cells as one. If that reading is sound too, and something points to it, the row is a doubt. The signs are a row longer than the header, figures that then stand where another row has them, and a space after only that comma. Refusing long rows alone was the first idea. It misses files that leave out trailing cells, and files that a spreadsheet has padded, and it refuses those that end each row with a comma.

**Cost.** A sound sheet with such a sign needs `--as-read`. A sheet in which every row is shifted alike, with no space and no extra cell, shows no sign.

**Test.** `TestAStrayDelimiterThatShiftsTheAmountIsDoubted`.

A second tester, a model, passed the first fix with a doubled comma, a decimal comma in an ignored column, and `1, 200`. Empty cells had been left out of the joinings. The same test now has those sheets.
