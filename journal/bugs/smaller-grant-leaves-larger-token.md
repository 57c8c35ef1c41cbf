# A smaller grant left the larger token good

**Found by** a model that reviewed the journal's open points.

**How it showed.** A key registered a stake of 100 after it was granted 10.

**Cause.** The anchor stored nothing of a grant.

**Fix.** Each grant is a fact in the log, and the newest bounds all of that key's tokens. Each key has its own kind of fact, since the last release's summaries keep the newest of every kind. One list of all grants would have been logged whole each time.

**Cost.** Grants are public, and a summary keeps one for each key that was ever admitted. `admit` waits for a quorum only when it lowers a logged grant, since a halted chain needs joiners. A leader of the last release heeds no grant.

**Test.** `TestASmallerGrantBoundsTheLargerToken`, whose open form failed before.
