# The simulator's anchor needed no notices

**Found by** a model's review. The simulator logged each proof at once, so it checked promise 5 against a kinder anchor than the real one.

**Fix.** The count of saved notices moved from the server into the authority, which the simulator runs. A simulated node gets a notice after its lag, waits for its disk, and must reach the anchor itself. In half the seeds the liars save none, unless the honest validators are no quorum.

**What it showed.** No promise broke in 1,000 random seeds and 170 of the coalition. The longest wait for anchoring was 14.7 s. These directed tests played differently, and failed:

| Test | Cause | Fix |
|---|---|---|
| `TestRestartIsQuick` | A node that started in mid-block waited 150 ms for votes that it had missed. The old code failed the same way at its seed 178. | A starting node asks for the commit at once. |
| `TestTheBatchThatEndsACarryTakesWhatTheOldForkLeft` | The proposer had the reports a few milliseconds before its witnesses' word, and so sent an empty batch. | It waits up to 120 ms for word of old runs. |
| `TestASilentReaderStallsTheChainInAFlood` | After a failed round a proposer counted only what was read at the height's start, so it left out registrations that were due, and a reset came. | It also takes those that are due. |
| `TestLeaversStayUntilTheNewSetHasTheirPayments` | One seed's first batches were all empty, so the joiners lacked nothing. | The script first waits for a payment. |
| `TestHostileTurnsDelayTheFirstBlockAfterAReset` | A liar was the first to commit the fork block, and proposed honestly before the script had muted it. | The script drops that proposal too. |

The sweep also demands that some node start from a relayed summary, which only 3 seeds of 1,000 had by chance, and then none of 500. A new fault, `wipe and relay`, now brings it about.

**Left.** The simulator's anchor holds no roll call. The server's own tests, on a fake clock, cover that.
