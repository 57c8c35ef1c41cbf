# A witness on an overlay passes for one on another volume

**Found by** a model that tested the real programs.

**How it showed.** With `witness` in an overlay whose upper folder lay beside the home, as in a container that lacks its second volume, the validator voted.

**Cause.** Only device numbers were compared, and an overlay has its own.

**Fix.** An overlay is refused, for nodes and members alike. Two partitions or subvolumes of one disk still pass, as two disks of one virtual machine do.

**Cost.** A node with such a witness won't start until the setting is corrected or removed.

**Test.** `TestAnOverlayIsNoVolumeApart`, which gives the file system's type and mounts nothing.
