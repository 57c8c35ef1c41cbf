# A validator exits if a spare copy of a snapshot is deleted, or can't be written

**Found by** a model that tested the real programs.

**How it showed.** It stopped at a later snapshot. Until then it believed in copies that no start would have found.

**Cause.** An error about a copy counted as the snapshot's own, and copies were known by their open files.

**Fix.** Any failure of a copy is a flaw for the log. Copies whose names have gone are made again.

**Cost.** One listing of the folder for each served snapshot.

**Test.** `TestNoFailureOfASpareCopyStopsTheStore`.
