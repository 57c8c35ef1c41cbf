# A shorter line replaces arrears that still wait

**Open.** Found by a tester, a model, on real processes. `1d6938b0` shows the same symptom.

**How it shows.** A reset revokes a lone holder's batches. One of them has a bad bit, and there are payments before it and after it. The holder returns, and plain payments on both sides of the hole come back. But whatever waited behind the hole gets no last call: nonce payments expire, and orders and transactions stay `reverted`.

**Cause.** The damaged record takes its header along, so no hash links the orphans after it to those before it. Nodes see two lines, each with a certificate. The longer one sets the arrears, and its entries wait for the hole. Once its pause has ended, the shorter one sets a tip that extends nothing. The ledger allows that, since it pays an entry, and `Owed.Opened` starts the fork's arrears afresh. The longer line can't return: a new tip may not pass a hole, and may not replace arrears unless it pays.

The rule that is lacking: no instalment takes an orphan off the arrears while an entry of it can still enter. The ledger keeps one line a fork, so it can't hold to that.

**Designs.** None is built or tried. Each changes the rules, and so needs a protocol.

- *Refuse the shorter tip while read orphans are owed.* This is a few lines, but it moves the loss. The shorter line's payments would wait for the other's last calls, and may expire first. Entries that need their money would get their last call without it. And a hostile old set could keep an honest line out with entries that wait.
- *Read the shorter line as the hole's content.* Nothing proves that it is. The old set may have certified two branches, and the true orphans with those numbers would then count as settled.
- *Keep arrears for each line.* A tip that extends none of its fork's arrears opens another record beside them, and they share the fork's allowance. Nothing is forgotten, and the shorter line's money is there by the last call. This looks right. It needs a bound on the lines of one fork, an instalment that names its line, and changes wherever `Owed.Of` is used, and in the audit.

**Test.** `TestOpenAShorterLineReplacesArrearsThatStillWait`. Its control, with no shorter line, pays the order. It does not check that the shorter line's payment comes back too, which a fix must also show.
