# A new group forms without its one survivor

**Found by** a tester, a model, on real processes.

**How it shows.** Two members lost power, and one its disk. They came back and formed a group without the third, which had run throughout, and alone held an acknowledged registration.

**Cause.** A link was kept until a write failed. The survivor's hellos waited up to 13 s for the kernel to resend them, and a majority waits only 5 s.

**Fix.** A connection whose hellos have had no echo for 2 s gets a successor, on both lanes. The successor is dialled first, since on a slow link two members that each hung up first might never be linked both ways at once. Idle connections for forwarded calls are closed at each change of leader.

**Cost.** A member that does not echo is dialled about once a second.

**Test.** `TestLinksThatFallSilentAreReplaced`.
