# No row is lost, and no amount is guessed

## The problem

The reader took everything above the header for a title. A payroll that had been sorted together with its header paid 8 of its 30 rows and said "not paid 0", and a genesis lost the same rows. Four other files were read in one way without a word: `ADDR,1,200` under three columns, `"1,000,00"`, `1,250` between semicolons, and a stray quote that made two rows part of a note.

## Rows

One rule replaces the cases: a line with 32 hex digits in a run is a row or an error. Half an address is enough, so that a damaged one is refused and not skipped. The table starts at the first such line, wherever the header is.

Refusing every row above the header would have been simpler. It was not chosen, because a sorted file has one plain meaning. The price is that a title which quotes an address is now an error, and that one which is shaped just like a row was paid, until [that became a doubt](bugs/title-shaped-like-a-row.md).

## Amounts

`ADDR,1,200` is a good row for whoever pays 1 with reference 200. So it is a *doubt*, apart from errors: a payroll can ask, and a genesis takes a matching `Total` as the answer.

Doubting every such row would flag 900 rows of any file with small amounts and numbered references. So the rest of the file is a witness:

| Cell | Is no doubt if |
|---|---|
| `1,200` across two columns | Either is quoted; or 200 occurs once in a column that has all of 1 to 199, and some amount is surely under 1,000 |
| `1,250` between semicolons | Another amount has commas that can only be groups, and none has a decimal comma |
| `"1,00"` between commas | Another amount has a decimal comma too |

A tempting witness was left out: that other amounts are written `1200`. The likeliest bad row is one typed into a file that a program wrote.

Of 59 rewritings of a balances file, in other encodings, delimiters and spellings, 31 gave the same chain, 28 were refused with a cause, and none was misread. `4.5000E+04` stays refused, since a spreadsheet rounds when it writes that.

**Rows that fill their header** came to need a sign of doubt, so that `250,101` pays. A tester, a model, then had `1,500`, `2,750` and `3,000` pay 1, 2 and 3 in silence, since one sum that did not end in 00 cleared them all. Quarters of a hundred now count as round, and a reference of `000` is a sign by itself. `12,345` beside `300` still pays 12: nothing in such a file tells the two readings apart.

## The finer rules

The manual leaves these out, since the command names each doubt.

| Doubt | How to settle it |
|---|---|
| A row is like one of the key's last 10,000 payments that a node lists, or like a row of the record's last 24 payrolls. | If it was the same debt, use that payroll's `--name`, or take the row out. Otherwise add `--repeated pay`, as a monthly script does. |
| A row is like an order or a payroll in the record that may still pay. | Finish that, or cancel it. |
| You gave no `--name`, and a payroll of the file's name is paid. | Give a new `--name`, or add `--repeated skip` to see the outcomes again. |
| Rows are equal, if only because one has no reference. | Add `--duplicates pay` or `--duplicates skip`, and give the same in every repeat. |
| The sheet has two readings: an unquoted `1,200` or `Bob, Jr.` may be one cell, a row may be a total or stands above the header, the header is unclear or repeats, or the file may be cut off in its last amount. Or an address has no checksum and no account. | Check the preview, and add `--as-read`. |

A line below the header with an address and an amount in their columns is a row, unless it is labelled as a total or equals the sum of the others. Among three rows, sums such as 100, 200 and 300 pass for chance.

Under the headings `amount,reference`, the row `250,101` pays 250 with the reference 101. But a person who types `1,200` and leaves the reference out writes the same kind of row. So the command doubts such a row if the file shows a sign of that:

- Some rows have fewer cells than the header.
- The amount is under a 32nd of the other amounts, or is quoted or spaced unlike them.
- Every such row looks like a round sum, as `1,250` and `12,500` do, or one has `000` for its reference.

References that count the rows from 1 are taken as they are, unless the amount is out of line. Quotes around the amount always settle it.
