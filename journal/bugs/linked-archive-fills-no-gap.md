# An archive did not fill its gap from a linked peer's archive

**Found by** a tester, a model that had not written the code, as a lead from real processes.

**How it showed.** An archive that was restored from a backup stayed `archive_incomplete` once its peers had pruned, though one of them was an archive.

**Cause.** Over a link, a peer served only what its node retained. Its archive could be read only through `archive.sources`.

**Fix.** A status gives the newest archived batch, and three requests read an archive: for blocks with the anchor's entries, for batch headers, and for a body. They share the limits of every other read, and each answer is checked against the anchor's signature.

**Cost.** Guests can read a validator's archive, within the 50 MB a second that they share.

**Not a bug.** If no linked peer has the blocks in any form, the gap stays until `sources` names a node that does.

**Test.** `TestAnArchiveFillsFromALinkedArchiveWhatEveryNodeHasPruned`.
