# The audit heard no votes

**Found by** the audit's own check of its coverage.

**How it showed.** On protocol 9 it failed with "no vote was heard" for every validator, and "the headers of 2043 of 3019 batches were not heard".

**Cause.** Its guest offered link versions only up to 8, and a node sends such a peer nothing but its status and the anchor's log. The same had happened with protocol 8.

**Fix.** The guest, the soak's tap and the manual name version 9.

**Cost.** None.

**Test.** `TestTheListenersAndTheManualNameTheNewestVersion` fails with each new protocol until they do.
