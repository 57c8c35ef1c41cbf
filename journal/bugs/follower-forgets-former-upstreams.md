# The older rival could win at a follower's 17th former upstream

**Found by** a model that reviewed the journal. It was not shown on real processes.

**How it showed.** In a test, a follower left 17 upstreams between two rivals, and told 16 of the newer one.

**Cause.** One bound of 16 served two lists: the peers that had sent a payment, of which anyone can be many, and those that this node had given it to. So 16 guests could also have kept a validator from telling an owner. A follower kept only 32 addresses besides.

**Fix.** No peer that was given a payment is forgotten. A follower keeps a former upstream's address for as long as any payment names it.

**Cost.** Each change of upstream takes a second pass over the pool.

**Test.** `TestAFollowerCorrectsEveryFormerUpstream`, which was an expected failure with 17 and now has 100. No test leaves over 32 upstreams in the tree itself.
