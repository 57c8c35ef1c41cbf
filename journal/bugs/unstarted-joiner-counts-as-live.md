# A joiner that had not read its own registration counted as live

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** With one of four down, a follower that had just lost its link to the anchor was registered. It was included at once, could not get its `started` entry, and the chain stopped.

**Cause.** A follower says that it is free to sign until it reads its registration.

**Fix.** A key that this node's own log calls unstarted is not live. The tester proposed comparing how many registrations each has read, but that would make slow readers look dead in a flood. This also settles the lead of a joiner that was cut off within 2.5 s of registering: its old status no longer counts until it has asked the anchor for its start. One that dies after that is like any validator that dies.

**Cost.** A joiner that the quorum needs is included one entry of the anchor's log later.

**Test.** `TestARegistrationWaitsForValidatorsThatAreLinkedButCannotVote`.
