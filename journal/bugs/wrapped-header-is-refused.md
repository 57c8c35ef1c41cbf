# A heading with a line break got the sheet refused

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** A heading wrapped in a spreadsheet is saved as a quoted cell of two lines. The payroll said that there was no header, or that rows were bad.

**Cause.** Rows were read as CSV records, but the header as one physical line.

**Fix.** The header is read by the same code as the rows, and white space in a name counts as one space. That also mends a heading with an inch mark, which cut the header short.

**Cost.** None.

**Test.** `TestAHeadingMayBeWrapped`.
