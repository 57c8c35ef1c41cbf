# A cancelled row paid as its twin

**Found by** a tester, a model, on real processes.

**How it showed.** A row's cancel exited 0, and a run with `--cancelled skip` paid it, if the sheet had or once had an equal row.

**Cause.** [Our own fix](cancelled-duplicate-takes-the-real-row.md) put cancelled rows last. So a dropped twin that had left the sheet took the row's place, and a twin that no run had had escaped the doubt about duplicates.

**Fix.** A twin that had left the sheet now goes after a cancelled one. The book forgets a dropped twin when it leaves, and the ledger shows other devices that it was last signed before the void's seal. A new twin is always the one that is doubted.

**Cost.** A device may call the row cancelled that another takes for the twin which is left. That is a refusal, and `--cancelled pay` ends it.

**Test.** `TestACancelledRowDoesNotPayAsItsTwin`, whose four cases failed first.

**What that missed.** A second tester, a model, showed a twin that another device had only recorded. The book now keeps the hash of the sheet that had equal rows, and such a twin goes last if the void was under another sheet's seal. Putting every recorded twin last would undo the earlier fix, which `TestADuplicateThatIsCancelledAfterItsSealLeavesTheOtherRow` guards.

That tester also showed that other devices never looked at a voided twin beyond their sheet's count, and retried the dropped first one. Both wallets now do. The new case and `keepsToTheCancelOfALaterTwin` failed first. Equal rows remain ambiguous where nothing orders a cancel and a change of sheet: one device may then call the row cancelled, and another pay its twin.
