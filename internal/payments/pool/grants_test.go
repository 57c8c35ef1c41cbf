package pool

import (
	"errors"
	"fmt"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/txtest"
)

// grant has wallet 0 give wallet 2 a limit.
func (r *orderRig) grant(id string, limit uint64) tx.Authority {
	holder := tx.OneKey(r.Wallets[2].Public())
	made := r.Payer(0).One(r.Payer(0).Envelope(id, r.Now.Seconds()), tx.Step{Grant: &tx.Grant{Keyholders: holder, End: tx.Never, Amount: limit, Period: tx.Never}})
	r.block(made.Handle())
	return tx.Authority{Account: made.Payer(), Keyholders: holder, Grant: made.Key()}
}

func (r *orderRig) under(grant tx.Authority, id string, step tx.Step) chain.Payment {
	e := r.Payer(2).Envelope(id, r.Now.Seconds())
	e.Payer = grant
	return r.Payer(2).One(e, step).Handle()
}

func (r *orderRig) revocation(id string, grant tx.Authority) chain.Payment {
	e := r.Payer(0).Envelope(id, r.Now.Seconds())
	e.Space = tx.ControllersSpace
	return r.Payer(0).One(e, tx.Step{Ends: []tx.End{{Grant: grant.Grant}}}).Handle()
}

// sponsored returns a transaction from each of some new and empty accounts.
func (r *orderRig) sponsored(sponsor int, id string, payers int, step tx.Step) (all []chain.Payment) {
	var openings []tx.Transfer
	for i := range payers {
		payer := txtest.Payer{Chain: r.ChainID, Signer: keys.TestWallet("sponsored", i)}
		e := payer.Envelope(id, r.Now.Seconds())
		e.Sponsor, openings = &tx.Authority{Account: r.Wallets[sponsor].Public()}, append(openings, tx.Transfer{To: payer.Signer.Public()})
		all = append(all, txtest.Sign(e, []tx.Step{step}, payer.Signer, r.Wallets[sponsor])[0].Handle())
	}
	r.block(r.Payer(7).Pay(id, r.Now.Seconds(), openings...).Handle())
	return all
}

// spread cuts a run, commits what may enter of it after some others, and returns its room.
func (r *orderRig) spread(first ...chain.Payment) (room int) {
	run := r.cut(roomy, 1)
	for i := range run {
		room += run[i].Room()
	}
	r.block(append(first, run...)...)
	r.pool.Recall(r.Now, r.runs)
	r.block()
	return room
}

func TestAKeyWithNoAuthorityTakesNoPlace(t *testing.T) {
	everyIngress(t, func(r *orderRig, give func(...chain.Payment)) {
		pay, sound, ended := tx.Step{Transfers: r.transfers(1, 1)}, r.grant("sound", 100), r.grant("ended", 100)
		r.block(r.revocation("end", ended))
		stolen, unwilling := sound, r.Payer(3).Envelope("a", r.Now.Seconds())
		stolen.Keyholders = tx.OneKey(r.Wallets[3].Public())
		unwilling.Sponsor = &tx.Authority{Account: r.Wallets[4].Public(), Keyholders: stolen.Keyholders}
		theft := r.Payer(3).Envelope("b", r.Now.Seconds())
		theft.Payer = stolen
		give(r.under(ended, "c", pay), r.under(sound, "d", tx.Step{Control: &tx.Control{Keyholders: sound.Keyholders}}),
			r.Payer(3).One(theft, pay).Handle(), r.Payer(3).One(unwilling, pay).Handle())
		r.wantEmpty()
	})
}

// Each round's transactions can all enter alone, and the backer then pays for one or none of them.
func TestABackerThatFailsWastesNoMoreThanAPayerCan(t *testing.T) {
	const many = 200
	pay, cancel := tx.Step{Transfers: []tx.Transfer{{To: keys.TestWallet(keys.DevnetFamily, 1).Public()}}}, tx.Step{Cancel: true}
	empties := func(step tx.Step) func(*orderRig, int) int {
		return func(r *orderRig, round int) int {
			r.hand(r.sponsored(3+round, fmt.Sprint(round), many, step)...)
			return r.spread(r.Payer(3+round).Pay("all", r.Now.Seconds(), r.transfers(1, historytest.Balance-r.Genesis.Fee)...).Handle())
		}
	}
	for name, play := range map[string]func(r *orderRig, round int) (room int){
		"a sponsor of many payers": empties(pay),
		"a sponsor of cancels":     empties(cancel),
		"a grant of one fee": func(r *orderRig, round int) int {
			grant := r.grant(fmt.Sprint("grant ", round), r.Genesis.Fee)
			for i := range many {
				r.hand(r.under(grant, fmt.Sprint(round, i), cancel))
			}
			return r.spread()
		},
	} {
		r := newOrderRig(t, roomy)
		if first, second := play(r, 0), play(r, 1); first < many || second == 0 || second > 2*leastAhead {
			t.Errorf("%s has wasted the room of %d payments, and then of %d", name, first, second)
		}
	}
}

func TestASponsorThatPaysGetsMoreRoomWithEachBlock(t *testing.T) {
	r := newOrderRig(t, roomy)
	r.pool.orders.waste.waryUntil = r.Now.Add(staysWary)
	r.hand(r.sponsored(3, "a", 200, tx.Step{Transfers: r.transfers(1, 0)})...)
	for range 6 {
		r.block(r.cut(roomy, 1)...)
	}
	r.block()
	if r.wantEmpty(); len(r.pool.orders.waste.backers) > 0 {
		t.Errorf("it still counts %v", r.pool.orders.waste.backers)
	}
}

func TestAThiefsFloodDoesNotHoldUpItsRevocation(t *testing.T) {
	r := newOrderRig(t, 2000)
	grant := r.grant("hot", historytest.Balance)
	var err error
	for i := 0; err == nil; i++ {
		theft := r.under(grant, fmt.Sprint(i), tx.Step{Transfers: r.transfers(1, 1)})
		if err = r.post(theft); err == nil {
			r.hand(theft, r.under(grant, fmt.Sprint("cancel ", i), tx.Step{Cancel: true}))
		}
	}
	first, second := r.revocation("first", grant), r.revocation("second", grant)
	must.Pass(t, r.post(first))
	if err := r.post(second); !errors.Is(err, ErrFull) {
		t.Errorf("a second revocation gets %v, so a payer could fill the pool with them", err)
	}
	r.hand(first)
	expect(t, r.cut(1, 1), first)
	if r.pool.rationsOpenings.Store(true); r.pool.rationFor(&first, historytest.Balance) != "" {
		t.Error("it waits for a ration that the thief can use up")
	}
}
