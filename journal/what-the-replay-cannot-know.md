# The losses that are left in the replay and the wallets

We went through the last open losses one by one. Those with a fix have files in `bugs/`. These are the others. The designs below were worked through on paper, and none was built.

## Nobody can know

**What a payer does before any holder is heard.** Take two runs. In one, the old set committed a payment and then vanished. In the other, it vanished first. The new fork has the same blocks, log and messages in both, and in the second it must commit within the promised time. So in the first it also takes a later order, a forced withdrawal, or a resent copy at the fee in force. Once an instalment names the orphans, the pause keeps all three out, and a forced withdrawal fails until every orphan is settled. We could fail every forced withdrawal for 70 minutes after any reset. The payer could still spend the money by an ordinary order, so that would weaken the way out and promise nothing more.

**A payment behind another sender's gap.** It had spent money that a payment behind the gap brings. If the gap is closed within the hour, waiting saves it. If not, waiting holds up its sender. The ledger can't tell which, and a loss is worse than a wait. It [no longer waits](bugs/payment-waits-for-too-little.md) for money that could not cover it, and both wallets now void a gap that blocks them. Having the replay use up an expired payment's nonce would close such gaps. But its sender may hold a proof of that expiry, and rightly have signed another payment with the nonce.

**A repeated correction, while a later one is on its way.** The ledger is the same as if the later one had not been sent yet, and then the repeat must succeed. The repeat could cancel the next name, but then any harmless repeat would bar all further corrections. The two calls overlap, and the answers are those of the repeat coming first.

**A slow clock in an outage of the anchor.** A wallet whose clock is slow, and whose witnesses all lie, sees just what it would have seen at that earlier time. The set was then still trusted. One honest witness is enough to stop it.

## A fix needs more than a mended rule

**A grant's next period.** The ledger has forgotten what the earlier period spent.

| Design | Why not |
|---|---|
| Charge the revoked payment to no period | A hostile old set and the grant's key could certify any number, so the limit would be gone. |
| Let it overdraw the new period, and carry the excess on | A key that spent the earlier limit on both forks would get both. That takes an owner's money to save a payment which can be signed again. |
| Keep a period's first payment waiting until the old set is heard | Every covered payment under a grant could wait 20 minutes after a rescue. |
| Keep the earlier period in the grant's record | This is the right fix, and is left to do. An ordinary batch does not say its protocol, so the ledger needs a switch of its own, such as a census that voters demand after a chain's first reset. The longer record must then be read by both libraries, the audit and the last release's wallets. |

**An opening fee for an account that opened after a census.** Only an account that a deposit has opened needs charging again. A note of the indexes that deposits open holds a few hundred runs, and on a chain with a deposit a second they would have to be merged within minutes, which is today's rule. Anything exact is a record for each account. The fee goes to the fee account, and not to the set that lied.

**A lookup of a payment that no node has held.** The lookup could bring its old receipt's fork and height, and get `dropped` 70 final minutes after that fork's reset. But an old set that is cut off goes on committing, so such a payment can be alive for longer, and the answer could be false. It would have to bring the payment's expiry, and whoever has that can post the payment, which settles it today.

**One node under two URLs.** Only stake is scarce, so answers would have to be signed by validators' keys. Followers and archives, which most wallets list, could then be no witnesses.
