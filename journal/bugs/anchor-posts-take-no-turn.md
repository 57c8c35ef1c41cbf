# Two of the anchor's public posts took no turn

**Found by** reading, after a tester noted that the anchor's posts had not been stressed. Both were models. It was not shown on real processes.

**Cause.** Proofs are checked one at a time, with sources taking turns. But anyone may also post a page of the log, of up to 64 MiB and with a set's signatures, or a request for a renewal. Those were decoded and checked on as many goroutines as one address cared to open, and then queued for the lock that proofs and deadlines need.

**Fix.** They are checked one at a time, with sources taking turns. The other posts need a token before their bodies are read.

**Left.** Heads and terms are signed outside any turn. Each costs one signature, and the limit on requests bounds them.

**Test.** `TestWhatAnyoneMayPostIsCheckedOnlyInItsSourcesTurn`.
