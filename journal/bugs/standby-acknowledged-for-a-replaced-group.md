# A standby could acknowledge for a group that its key had left

No release had this, since the standby is new. It was found by reading, and then shown in the simulator.

**What went wrong.** A validator that answers a roll call must count for no earlier group of the anchor, which may still run. The node saves the roll call's name, and names it in every acknowledgement. A standby that took over had never heard that name. So the key could answer the new group at one node, and help the old group make a block final at the other. The new group could then reset that block away.

**The fix.** The signer notes the roll call with the node's other holdings. The standby saves it, and until then tells the anchor of nothing that it has saved. `TestAStandbyAcknowledgesNothingForAGroupThatItsKeyHasLeft` failed before.

The first fix kept the name only in the signer's memory, and the test still failed if the signer restarted. The name does not fit the signing record's sector, so it has a file of its own.
