# A standby's answer could be signed as the validator's

**Found by** a second reader of the roll call after a takeover, a model that had not written it. No run has shown it, since the simulator takes and signs an answer in one step.

**How it would show.** A standby answers a roll call under its own key, so it names no partner. If it took over between taking that answer and signing it, the validator's key signed, and the anchor counted the validator at once. With a restored anchor, a standby that lags and a quorum that needs it, a final block could have been lost.

**Cause.** A node takes its holding on the loop, and signs it afterwards with whichever key it has by then. That became a danger once a standby could take over during a roll call.

**Fix.** A holding names its reader when it is taken, and is refused if another key signs it. That covers acknowledgements too. The next poll brings a new one.

**Test.** `TestAnAnswerFromBeforeATakeoverIsNotSignedAsTheValidators`.
