# Setting `suspend_after=0s` seated the dead and the double signers again

**Found by** a tester, a model.

**How it showed.** Two validators of five were dead and suspended. The change posted an empty list, whose deadline halted the chain for good.

**Cause.** That list alone was posted without the test that the able can go on with it.

**Fix.** It passes the same test as any other, and keeps the keys that are listed for signing twice. A first version also listed new ones, which brought a reset to a chain that had turned suspension off. Until it does, each suspension ends as its key comes back.

**Cost.** None.

**Test.** `TestTurningSuspensionOffSeatsNoDeadThatTheChainCannotBear`.
