# A held-up mistake charged its fee after its repair

**Found by** a tester, a model, on the real programs.

**How it showed.** A wrong fee and fee account were held up past their date, and then overruled. With the anchor's clock 5 s ahead of the validators', about 400 final payments paid that fee.

**Cause.** The ledger skipped a mistake only if its repair had the same date. Otherwise proposers made the mistake until their clocks reached the repair's.

**Fix.** The entry that begins a change fixes which repairs were due by then. No proposer makes the changes before such a repair, and no voter takes a fresh batch that does. That also closes a lead, by which a hostile proposer could make only the mistake.

**Cost.** During an upgrade, an old proposer that makes the mistake can lose its round.

**Test.** `TestAMistakeThatIsRepairedAfterItsDateIsNeverMade` covers the proposer. The voter's refusal has no test of its own.
