# A waived book's cancel of a row bound no other device

**Found by.** A tester, a model, on real processes.

**How it showed.** The cancel exited 0, and a book in a later round paid the row.

**Cause.** That book looked into ended rounds only for payments.

**Fix.** A new void in an ended round cancels the row. The cancel fails if it sees another round that may have the row on its way.

**Cost.** One more look, for the cancel of a row after a waiver or a change of sheet.

**Test.** `TestAWaivedBooksCancelOfARow`.
