# With its volume not mounted, a witness moves to the boot disk in silence

**Found by** a tester, a model, on real processes.

**How it showed.** A validator had its home on one volume and `witness` at the mount point of a local SSD. The SSD came back blank, so nothing was mounted. The node wrote its witness to the boot disk, voted, and said "All is well". A restore of the machine's disks would then have taken record and witness back together. The marks of revoked API keys, at nodes and at the anchor's members, went the same way.

**Cause.** The check asked only for a device other than the home's, and made the folder wherever it was.

**Fix.** `witness` must be the top of a whole mounted volume, or lie in memory, and is never created. Refusing only the root file system would miss a mount point under a separate `/var`, and one that is handed to a container. A file that the operator puts on the volume would stop a node whose SSD comes back blank, which is safe.

**Cost.** A setting that names a folder within its volume must name the mount point instead.

**Test.** `TestOnlyTheTopOfAMountedVolumeIsApart`, which gives the list of mounts and mounts nothing.
