# A correct total made `launch assemble` misread balances a thousandfold

**Found by** a tester, a model, on real processes.

**How it showed.** Under `address,balance,note`, the rows `A,5,000` and `B,20,000` with `Total,25,000` opened as 5 and 20. Without the total they were refused.

**Cause.** A matching total settled every doubt, though it was misread in the same way.

**Fix.** It settles them only if it has one reading itself.

**Cost.** None. **Test.** `TestADoubtfulBalanceIsRefusedUnlessATotalSettlesIt`.
