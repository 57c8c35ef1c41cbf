# With the anchor down, a cancel never stopped a changed payroll's rows

**Found by.** A tester, a model, by reading.

**How it showed.** A device with no book cancelled within 5 s of a change of sheet. The cancel failed, and the rows paid though it could have stopped them.

**Cause.** Its stop of round 0 was refused as closed, and it then waited for the anchor before it looked for the open round.

**Fix.** It looks for the open round whenever its first stop has no proof.

**Cost.** None.

**Test.** `TestAChangeOfSheetKeepsEveryCancel`.
