package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
)

// A client posts chains that lack nonce 0. Then each second it posts a nonce 0 that is still good at the owner's beat,
// and has expired when the batch is due. Were the chains spread, they would all be the owner's debt, for no fee.
// In the control it leaves the gaps open.
func TestAnExpiringHeadBurnsNoHonestCredit(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	const limit, chains, length = 2000, 4, 3000
	for _, name := range []string{"control", "attack"} {
		t.Run(name, func(t *testing.T) {
			once(t, 0, loaded(4, limit), func(w *world) {
				w.commitBlocks(2)
				crowd := w.gatherCrowd()
				crowd.senders = limit
				crowd.logEvery(t, 10*time.Second)
				crowd.offer(limit*3/5, 5*time.Second)
				sign := func(sender int, nonce uint64, expires uint64) *payment {
					return w.signPayment(sender, chain.Payment{To: w.genesis.FeeAccount, Amount: 1, Nonce: nonce, Expires: expires})
				}
				at := map[int]*node{}
				var senders []int
				for _, n := range w.nodes {
					for skip, found := limit/8, 0; found < chains; skip += 20 {
						if sender := w.senderOwnedBy(n, skip); sender >= payingWallets+limit {
							at[sender], senders, found = n, append(senders, sender), found+1
							skip -= 19
						}
					}
				}
				for _, sender := range senders {
					for nonce := range uint64(length) {
						at[sender].process.submit(sign(sender, 1+nonce, w.now.Add(longLife).Seconds()))
					}
				}
				w.runFor(10*time.Second + time.Duration(1400-w.now%1000)*time.Millisecond)
				began := w.now
				for second := range 40 {
					for i, sender := range senders {
						expires := w.now.Seconds()
						if p := (chain.Payment{Expires: expires}); p.ExpiredAt(w.now) {
							expires++
						}
						if name == "attack" && i%chains == second%chains {
							at[sender].process.submit(sign(sender, 0, expires))
						}
					}
					w.runFor(time.Second)
				}
				fees := uint64(0)
				for _, sender := range senders {
					fees += w.headAccount(w.wallets.keys[sender].Public()).Nonce
				}
				p99 := crowd.wait(0.99, began, w.now.Add(-10*time.Second))
				t.Logf("the client paid %d fees; the p99 is %s, and %d are unpaid", fees, describeWait(p99), crowd.unpaid)
				if p99 > 4*time.Second {
					t.Error("four free posts a second take the p99 far over its usual 1.4 s")
				}
			})
		})
	}
}
