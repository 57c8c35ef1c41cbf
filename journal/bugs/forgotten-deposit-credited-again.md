# A deposit is credited again once the anchor has forgotten its ID

**Found by** a model that tested the real programs.

**How it showed.** Deposit `wire-1` with no date, make 528,000 more, and repeat it with `--placed`. It was credited twice.

**Cause.** The anchor knew only the IDs that a summary holds. For older ones it went by rank, and ranked by the date that the caller gave.

**Fix.** Each member keeps every deposit's outcome in a table on disk, which it works out from its log. Rank counts only after a gap that hid over half a million deposits, and a date from before that gap's end is then refused too. Undated deposits with random IDs are no longer refused as too old.

**Options that lost.** Refusing dates up to the time of the newest forgotten undated deposit would change the summary's bytes, and still credit a repeat with a later date. Writing the rows at each summary, as departed keys are, would stall every member for an hour's deposits at once.

**Cost.** 45 bytes of disk for each deposit, which a start reads, and a map of up to a million lists in memory. The first start after the upgrade reads the whole log, if a summary had forgotten a deposit. After such a gap, a repeat that is given a date later than the gap still can't be told from a new deposit.

**Test.** `TestADepositIsCreditedOnceHoweverOldItsRepeat` and `TestADepositThatTheLogDroppedCanBeMadeAgain`.
