# A validator that starts at a reset pays its lag twice

**Found by** a model's review of the promises, which excused it as an assumption. Harbor allows views that are 4 s apart, so it is a bug.

**How it shows.** Two of four validators reboot at a deadline, 4 s behind the anchor, with round trips of up to 300 ms. The block after the fork block takes 10.9 s. That needs the relay off, or every peer as late. Joiners at their first start take 8.2 s on quick links, so by arithmetic one hostile turn makes them miss. Nothing is lost.

**Cause.** The node first waits for the anchor's fresh word. Only then can it ask for what it needs, a `started` entry or a renewal, and it reads those as late.

**An attempt that failed.** `alternatives/renewal-without-patience.patch` drops the second for which validators wait before they ask. The test then just passed. But one liar and one slow reader forced seven renewals in `TestALiarAndASlowReaderBringNoForkAfterFork`.

These were weighed, and not built:

| Design | Why not |
|---|---|
| Ask for the renewal before the anchor has answered | A fork frees only nodes that the anchor had answered, so one that can't reach it would bring fork after fork. |
| Ask for the `started` entry with the challenge | A request must name the record that it replaces, or a replay could list an old one again. Only a fresh log shows which that is. |

**Fix.** The second design works after all: the disk nearly always shows the listed record, and the anchor ignores a request that names another. The second of patience goes only when the need is plain. See [the waits after reboots](../waits-after-reboots.md). With no prompt peer the lag is still paid twice, which now fits the 10 s unless a turn is hostile.

**Test.** `TestALagThatIsPaidTwiceKeepsTheTenSeconds`.
