# A signer's old disk let a denied node vote again

**Found by** a tester, a model, on the real programs.

**How it showed.** The signer's home was restored from before a denial, and the denied node took the lease.

**Cause.** A denial was only the absence of a file in the home.

**Fix.** A denial is also a mark in the home and in the machine's memory, and a start repeats every denial that either has. My first version wrote the memory only from the command. The script still failed, since its command has another `/dev/shm` than the signer, as in a container. So a running signer now copies the marks each second.

**What is left.** A restore with a reboot loses both. Only the anchor could remember that, if its `started` entry named the node's own key.

**Test.** `TestADenialOutlastsAnOldDisk`, and `TestOpenADenialIsLostWithBothDiskAndMemory` for what is left.
