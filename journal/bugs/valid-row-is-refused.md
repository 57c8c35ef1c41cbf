# A valid row was refused as one amount

**Found by** a tester, a model, that paid `A,250,101` and `B,990,102` under `to,amount,reference`.

**Cause.** Any amount under 1,000 before three digits was doubted, unless the references counted up from 1. That guarded against [an unquoted `1,200`](known-8a-unquoted-1200-pays-1.md), but it refused what any database exports, and taught scripts to pass `--as-read`, which ends every other doubt too.

**Fix.** The burden is turned round. In a file whose rows all fill the header, a row is read as it is written, unless the file shows a sign: the amount is under a 32nd of the rest, which makes it nearer to them as thousands; the row is quoted or spaced unlike the others; or every such row looks like round thousands. Files whose rows leave cells out are as strict as before.

**Cost.** `A,1,499` among other small amounts, in a file of whole rows, now pays 1. It is byte for byte a valid file, and the preview shows its total. Four such files left the test of doubts, and two are back in it with a row cut short.

**Test.** This fix was [undone later](sheet-guesses-an-amount.md), and its test now demands a doubt.
