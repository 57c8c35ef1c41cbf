# A repeated `register` posted the same stake again once the first was anchored

**Found by** a model that tested the real programs.

**How it showed.** The log had two equal registrations, and the second had a deadline.

**Cause.** The command could compare addresses only with a pending registration.

**Fix.** The anchor tells a key's address, and the command posts nothing if that and the stake are the same. A founder's first registration is no repeat, and is posted.

**Cost.** A drill that wants a second reset must change the stake.

**Test.** `TestARegistrationThatIsAnchoredIsPostedAgainOnlyForAnotherAddress`, on real processes in place of the open test with a made-up answer.
