# One run of the last release's exchange lost every held deposit

**Found by.** A tester, a model, on real processes.

**How it showed.** The deposit was neither held nor credited afterwards. [Holding it](exchange-credits-what-its-old-book-passed-over.md) had brought this about.

**Cause.** It was marked as credited, and that release dropped the list of held ones.

**Fix.** The list has a file of its own, and a held payment is not marked.

**Cost.** One more file to keep with the book.

**Test.** `TestWhatAnEarlierReleasePassedOverWaitsForTheOperator`.
