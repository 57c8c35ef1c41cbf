# Damage to the anchor's tables stopped it, or went unnamed

**Found by** a tester, a model, from reading. Another showed it on real processes.

**How it showed.** A bad row of `departed` made any look-up that met it stop the anchor, and anyone may look a key up. A restart read only the last row, so it stopped again. Nothing checked `index`.

**Cause.** A failed read counted as a failed write.

**Fix.** Only that call fails. The hourly check reads both tables and names the damage, and a start checks them and works them out again.

**Cost.** A start reads both tables, which have a row for 256 entries and for each key that has left.

**Tests.** `TestADamagedTableIsNamedStopsNothingAndIsRebuilt`.
