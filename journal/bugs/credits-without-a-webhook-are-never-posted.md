# Credits from a run with no webhook were never posted

**Found by.** A tester, which was a model, by reading.

**How it showed.** An unset variable gave an empty `-webhook`, and the outbox stayed empty.

**Cause.** Only a run with a webhook filled it.

**Fix.** The book remembers that it has had one.

**Cost.** Giving a webhook up takes an edit of the book.

**Test.** `TestARunWithNoWebhookKeepsItsCreditsForTheNext`, which failed first.
