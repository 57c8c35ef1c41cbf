# A key that returned to its old machine signed twice

**Found by** a model, by reading, once [the witness](known-4-restored-homes-commit-twice.md) was built. The simulator then showed it.

**How it showed.** A validator moved to another machine, voted there, and moved back to the home that it had left. With one liar of four it prevoted two blocks in one round. A cluster that moved back as a whole signed twice with no liar.

**Cause.** The old machine had not rebooted, so its record and witness still agreed. Nothing on it could tell of the other.

**Fix.** A record gets a random name whenever no witness vouches for it, and the key's `started` entry now repeats, with that name. A node signs only by the record that the anchor lists. It reads the anchor at every start anyway, and is recovering if it finds another name there.

The anchor never forgets a name. A summary that did could end between a key's leave and its return, and an old record would then pass.

**Cost.** One entry for each reboot of a validator, and one more round trip to the anchor before it votes, which overlaps its survey or the renewal. Summaries keep about 80 bytes for each key that ever started. Readers of the log hash one more field. A hostile validator can add an entry a second without a token, until it is removed.

Two designs with no entry were weighed, and not built. A witness could expire within seconds, or vouch only for the height that was open when the process stopped. Either makes a reset of ordinary restarts.

**A mistake.** The simulator's twins, two honest processes with one hostile key, began to displace each other at the anchor, which made them harmless. They now share a name, as a real liar's would.

**Tests that had passed by luck.** The new field moved every draw in the simulator.

- `TestTheBatchThatEndsACarryTakesMoreThanAPart` raced the runs' confirmations against the carry, and failed 9 of 30 other seeds before this change. It now holds the carry for 300 ms. `TestRunsAreMostlyConfirmedBeforeAQuickCarryEnds` keeps the race, over 20 seeds.
- `TestHostileTurnsDelayTheFirstBlockAfterAReset` got eight hostile turns in its case of five. It now takes the first seed with the number that it means.
- `TestADiskSnapshotCommitsNoSecondBlock` stopped at its first failing seed, which hid the double signature from its mutation. Each seed is now a subtest.

## A snapshot with memory

This narrows it: a snapshot from before the key's last reboot or move is caught as soon as it reads the log. A newer one is not, and no rule can catch it while blocks commit during an outage of the anchor.

Take four validators: R, an honest laggard, an honest one that is out of reach, and a liar. In one world R has voted beside the last two, and is then put back. In the other it was only paused. R's memory and disk are the same in both, the laggard has heard nothing in either, and the liar says what it likes. If R signs in the second world, it signs twice in the first. To refuse after every pause it must notice one, and a snapshot can bring its clocks back too. That leaves asking the anchor before each signature, or a hypervisor's word, which a process can't count on.

**Tests.** `TestAKeyThatReturnsToItsOldMachineCommitsNoSecondBlock`, `TestAClusterThatMovesBackAsAWholeCommitsNoSecondBlock`, `TestAKeyHasOneListedRecordAndNoReplayBringsBackAnother`, `TestARecoveredRecordIsListedBeforeItSignsOrVouches`, `TestARunningNodeWhoseRecordIsReplacedSitsOutThePresentFork`.
