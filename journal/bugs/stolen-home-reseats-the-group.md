# A removed member's list unseated the true group

**Found by** a tester, a model, on the real programs. The fixer saw it again.

**How it showed.** A removed member's home signed a list with only itself. Posted through the proxy while the other two restarted in turn, it unseated both, and finality stopped.

**Cause.** A member took [a list from anyone](backup-from-before-replacements.md) whenever it heard no majority, as in any restart in a group of two.

**Fix.** Only a process that has sought a majority of its list for 5 s, and has never heard one, takes another. One that has run with its group is no backup.

**Still open.** Until the hand-over, that home's key is the anchor's. Its thief can hand back entries in a roll call, and a group of two holds one at each restart. Demanding a validator's signature would mend neither, since an old backup may know none of today's validators. So the manual now has the operator replace the member, which keeps three and brings no roll call. `TestOpenAThiefOfTheKeyAddsEntriesInARollCall` shows it.

**Cost.** A backup whose other members are gone waits 5 s longer.

**Test.** `TestAMemberThatHasRunWithItsGroupTakesNoListFromOutside`. Each of its halves failed before.
