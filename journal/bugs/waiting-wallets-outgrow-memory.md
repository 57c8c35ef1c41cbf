# The default allowed more connections than a small machine's memory

**Found by** a model, from [the door's figures](../the-door.md). We did not run a node out of memory: this machine allows 20,000 open files.

**Cause.** A waiting wallet takes about 35 KB, and the default allows 50,000, which is 1.8 GB. One address may have them all while nobody else wants any. The manual only advised a lower limit on small machines.

**Fix.** A node takes no more connections than fit in half of the machine's memory at 64 KB each, and logs it if that is under its setting. 8 GiB keep the default, and 2 GiB get 16,384.

**Containers.** The first fix read only the machine's memory. A node now takes the lower of that and its control group's limit, of either version, as read at its start.

**Test.** `TestConnectionsLeaveMemoryForTheNode` and `TestAContainerLowersTheMemoryOnlyIfItHasALimit`. `TestNoFormOfHeaderHoldsMuchMemory` holds a connection to the 64 KB.
