# A volume with no fixed size passed for full

**Found by** a tester, a model that had not written the code, on real processes with a tmpfs for each kind of volume.

**How it showed.** With `data/` on a volume that reports 2⁶³ bytes, as elastic NFS does, a node deleted the history that it was set to retain. On one that reports no blocks, as many FUSE mounts do, it never started. An archive stored nothing on either.

**Cause.** The bytes were cast to `int64`, so 2⁶³ was negative. A size of 0 meant "not measured" to the replica, but "full" to the start-up and the archive.

**Fix.** One function turns a volume's blocks into bytes, for every caller and system. It caps both figures before it multiplies, and counts a volume with no blocks, no unit or no `statfs` as having the cap. No real FUSE or NFS mount was tried.

**Test.** `TestRoomIsReadFromWhateverAVolumeReports`.
