# A grant that a leader of the last release raised was lost in the upgrade

**Found by** a tester, a model, on the real programs.

**How it showed.** An upgraded leader granted 200, and a leader of `babb51e` then 500, with exit 0. After the upgrade the newer token was refused over 200.

**Cause.** That release logs no grant, and `admit` took its answer for a lasting one.

**Fix.** `admit` exits 0 only on the anchor's word that [a quorum has the grant](lost-grant-is-lowered-with-no-quorum.md). Under such a leader it exits 3, and its repeat after the upgrade logs the grant. That also covers a grant which such a leader was asked to lower. The script now makes that repeat.

**Still open.** The last release's own `admit` exits 0 there. A token holds no date, so the anchor can't tell this from a larger token that was lowered afterwards. It refuses, and says to ask for another. Logging no grant until protocol 7 would end that, but a grant could then not be lowered on a chain that has not switched, which is the worse bug.

**Tests.** `TestAnAdmitThatNoLogShowsMustBeRepeated`, which failed before. What stayed open needed a leader of `babb51e`, and lapsed with protocol 8.
