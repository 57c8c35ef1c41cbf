# An upgraded exchange credited what its operator may have settled

**Found by.** The fixer that made the exchange read an added address's past, a model.

**How it showed.** With a new node or address, a book of the release before credited an added address's earlier payments, and old sweeps.

**Cause.** That release passed them over with no note.

**Fix.** The book notes once which blocks that release had read. An uncredited payment in those is held with a warning, until the operator marks it as owed. Only the operator knows whether it was settled.

**Cost.** A true deposit in those blocks also waits for the operator. `Outcome.Cursor` is new.

**Test.** `TestWhatAnEarlierReleasePassedOverWaitsForTheOperator`, `TestWhatAnEarlierReleaseHadYetToReadIsCredited`.
