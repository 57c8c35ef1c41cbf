# Each proof put off the renewal that lagging validators asked for

**Found by** a tester, a model, on real processes, and by coalition seed 112 on a draft of `049aaf9`. Neither was traced at the time.

**How it showed.** With every node 4 s behind the anchor and two waves of reboots, a first block came 20.8 s after a deadline. The seed had the relay off, one reboot and lags of 3.3 s, and missed the 10 s.

**Cause.** A request for a fork named the checkpoint, and lapsed when that moved. But a halted chain still anchors its last blocks, and a node that had not read of that asked in vain. Each such proof cost one more lag.

- In the tester's output the last node started at 9.9 s, and the fork block was anchored at 12.3 s. The renewal came one lag after that, at 16.5 s, and its block one lag later. So the miss was 10.9 s from the last start. We had guessed at a hostile turn, and the times need none.
- In the seed's trace two proofs voided every request of the two lagging validators.

**Fix.** A request names its sender's head, or the fork block if that is higher. It lapses only when a later block is anchored, which does show that the chain went on. With that on the draft, the seed runs the same up to the requests, gets its renewal at once, and passes. Our first fix excused only the fork block; the seed then showed that any block does it.

**Cost.** The request's hash changed. A renewal may come before a halted chain's last blocks are anchored, and the new fork then carries them.

**Tests.** `TestAnchoringAHaltedChainPutsOffNoRenewal` took 16.7 s after ordinary blocks and 12.7 s after a fork block, and takes 9.2 to 9.7 s now. `TestRequestsForAForkOutlastOnlyTheBlocksThatTheirAskersHadSeen` holds the other side. The tester's scenario passed in one run, with the block 7.3 s after the last start. Its payments waited 43 s there, and 38 s before, as joiners on 20 Mbit/s then lost round after round. [Two lags remain](lag-is-paid-twice.md).
