# Orphans were let go before their outcome was final

**Found by** a tester, a model that had not written the code, by reading.

**How it showed.** In a unit test, a holder marked its orphans done 3 s after their payments were settled, though the blocks that settled them were not anchored. A second reset could revoke those, or a rival in them, and nothing would read the first payments again.

**Cause.** The fallback waited only for the carry to be anchored.

**Fix.** It also waits for the head at which its last payment was settled.

**Cost.** A holder prunes, and is free to stop, a proof later.

**Test.** `TestOrphansAreKeptUntilWhatSettledThemIsAnchored`.
