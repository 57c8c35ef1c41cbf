# A run that was cut again could wait for its own follower

**Found by** a tester, a model, from reading. A unit test showed it: a batch took none of 20 payments.

**Cause.** A run is named by its body, and names its owner's run before it. One that ends and is cut again with the same payments has the same name. It then followed the owner's newest run, which followed that name, so a proposer named neither until both had aged out.

**Fix.** A run whose name a node has seen before follows nothing.

**Test.** `TestARunThatIsCutAgainDoesNotWaitForItsOwnFollower`.
