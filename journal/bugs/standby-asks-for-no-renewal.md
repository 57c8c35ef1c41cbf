# A standby that had taken over never asked for a renewal

**Found by** a model, in the simulator, while it tested another fix.

**How it showed.** All four first nodes died three blocks ahead of their standbys. Those took over, and the chain stood for good.

**Cause.** A takeover copies a new start-up machine over the old one. The part that asks for renewals kept pointing at the copy's source, which nothing stepped.

**Fix.** It points at the machine that runs.

**Cost.** None.

**Test.** `TestACarryEndsIfTheNodesThatLostTheirLeasesAreGoneForGood`.
