# Behind a balancer, a roll call never ends

**Found by** a tester, a model, on real processes.

**How it shows.** After a power cut, a balancer that checked `/readyz` let no validator through, and nothing became final.

**Cause.** `/readyz` failed during the roll call, and while an inherited notice waited. Only the nodes' calls end either wait.

**Fix.** It passes once the member votes under a leader, and its body names any such wait.

**Cost.** A script that took `/readyz` to mean that the anchor signs must look at `waiting` too. Our own scenarios did: `anchor-old-disks` failed until `await-voting` again waited for the roll call.

**Test.** Each test of the roll call, such as `TestAnAnchorThatLostEntriesGetsThemBackBeforeItSigns`, now demands a 200 that names the wait.
