# A signer with a full disk stopped

**Found by** a tester, a model, on the real programs. [The horizon](../the-signers-horizon.md) had just caused it.

**How it showed.** Two signers of four with full disks exited within 16 heights, again and again, and the chain halted. The last release voted on.

**Cause.** The record is overwritten in place and needs no room, but the horizon is a new file each time.

**Fix.** A signer that can't save its horizon keeps it in memory and removes the old file. After a restart it has none until its node's next sight.

**Test.** `TestASignerWithAFullDiskSignsOnAndForgetsNothing`.
