# Seven bugs in the first signed calls and grants

**Found by** a model that tried to break those fixes on the real programs.

**How it showed.** A waiting `admit` undid a newer grant. A lowered grant exited 0 with no quorum, if it corrected a lower one, or lowered the last release's. Admissions starved a distant operator. nginx's rate limit refused every signed call. Group changes hung on a lasting refusal. A roll call refused by a backup's grant.

**Cause.** `admit` polled by posting. A grant was compared only with the one before. One counter spent all challenges. A signed call is two requests. A refusal needed most URLs. Grants were checked before the roll call.

**Fix.** `admit` polls by reading. A grant keeps the largest stake ever granted, which is unknown on an older chain. Each subject spends its own challenges. A post outwaits a gateway's 503 for 2 s. Half of the URLs end a call that none has taken. The roll call comes first.

**Cost.** On a halted chain that began before protocol 7, a key's first `admit` exits 3. A token whose grant a restore lost is unknown to the log, so lowering it waited for no quorum, until [every grant did](lost-grant-is-lowered-with-no-quorum.md).

**Test.** `TestAnAdmitThatWaitsUndoesNoNewerGrant`, `TestASmallerGrantBoundsTheLargerToken`, `TestAFirstGrantOnAnOlderChainWaitsForAQuorum`, `TestACallSpendsOnlyTheChallengesOfItsSubject`, `TestASignedCallOutwaitsTheRateThatItsChallengeUsedUp`, `TestOnlyTheUserHasATokenSentToAServerThatTakesNoSignedCall` and `TestNoGrantRefusesDuringARollCall`. They were written after the fixes. The scripts had failed before.

**A later check.** Another model took each fix out. A test failed each time, but for two halves: one subject for all keys' grants, and a refusal that needs most URLs. `TestAGrantSpendsOnlyTheChallengesOfItsOwnKey` and `TestAWrongTokenIsRefusedForGoodByOneURLOfTwo` now catch those. The script `waiting-admit-undoes-newer-grant` now expects the overruled command's exit 1.
