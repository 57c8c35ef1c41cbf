# A restore on new machines opened a closed chain

**Found by** a model, from reading the design.

**How it showed.** The validators died, the chain closed and paid out, and the anchor was restored from an earlier backup on new machines. The validators returned, answered the roll call, and carried the chain on with money that had left.

**Cause.** No validator need know of a closing, so no roll call can rule one out. Only the members' notes could, and a machine with none passed for one that had seen no closing.

**Fix.** A closing takes `close_after`, so a log shows whether one could have followed it. If so, and [most members have no notes](../telling-a-restore-from-a-restart.md), the anchor waits for the closing to come back or for the operator.

An anchor that has the note and waits for validators now says so, where `kestrel escrow proofs` used to say that the chain had not closed.

**Cost.** A restore on new machines needs `--alone` if the chain has been down for a week. The rule rests on the new machines' clocks not being behind by that much.

**Test.** `TestARestoreOnNewMachinesOpensNoClosedChain`.
