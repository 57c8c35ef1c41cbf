# A later gap in an archive kept a scan from earlier blocks

**Found by.** A tester, a model, by reading.

**How it showed.** `Scan` failed on headers beyond its span, so an exchange's doubt could not be settled.

**Cause.** It walked down from the anchor's present checkpoint.

**Fix.** It starts at the anchor's first proof that reaches the span's end.

**Cost.** One call to the anchor.

**Test.** `TestAScanNeedsNoLaterBlock`.
