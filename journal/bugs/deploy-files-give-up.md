# The files in `deploy/` leave a process down for good

**Found by** a model that read the code.

**How it showed.** Neither was run. Under systemd, five failed starts 2 s apart ended the restarts, so a fault of 10 s at boot needed an operator. Under Kubernetes, a member that lost its volume after a key hand-over had no `keys/`, and could sign nothing.

**Cause.** The units had a start limit. A secret's names can't hold a folder.

**Fix.** The units have no limit. The init container puts `POD.keys.FILE` in `keys/`.

**Cost.** A home that can never start is tried every 2 s, and its unit does not show as failed.

**Test.** `TestTheUnitsOutlastAFaultOfAnyLength`, `TestANewPodTakesOnlyWhatChangedInItsSecret`.
