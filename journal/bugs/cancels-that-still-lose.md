# Two ways in which a cancel still loses (open)

**Found by** a tester, a model, on real processes, after [the wait for notices](relinked-owner-spreads-cancelled-rows.md). No fix has been tried.

## A restarted quorum outruns the notices

**How it shows.** One validator of four took a payment as it was cut off, and two other nodes took its void. Two or three validators restarted as the cut healed. The payment paid in 7 of 10 tries, and with one restart in none of 5.

**Cause,** by reading. A validator waits only if a linked peer says that it holds voids. Those that restart dial at once, and make a quorum before the holders redial.

**Plan.** After a start, wait whatever the peers say. After a cut, also wait while any validator is unheard, or has itself just started. That costs each start 2 s of payments, so tests that time a start will feel it.

**Test.** `TestOpenARestartedQuorumOutrunsACancel`.

## A run outlasts a short cut

**How it shows.** On a busy chain, an owner was cut off for 2 to 3 s while others took voids. 5 to 12 of 30 cancelled payments paid. None did after 4 s or more, or through the wallet.

**Cause,** inferred. The owner made a run before it missed its peers. The link survived and delivered it, and a proposer lists a run whatever voids it holds.

**Plan.** Have a proposer that holds a void spell it out in that payment's place. That would also narrow the first case.

**Test.** `TestOpenARunInAStalledLinkBeatsACancel`.
