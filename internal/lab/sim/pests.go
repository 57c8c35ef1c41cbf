package sim

import (
	"maps"
	"math"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
)

// pestWallets belong to hostile clients.
const pestWallets = 8

// A habit is what a hostile client posts after each block, for some blocks.
type habit struct {
	kind string
	// Each post has size payments. Rivals are for so many nonces.
	size, nonces int
	to           []*node
	// apart gives each node another sender's payments.
	apart bool
}

// A pest changes the index-th of a post's payments, which would otherwise all pay, one after another.
type pest func(w *world, h *habit, index int, p *chain.Payment)

var pests = map[string]pest{
	"rivals": func(_ *world, h *habit, index int, p *chain.Payment) {
		p.Nonce -= uint64(index - index*h.nonces/h.size)
	},
	"copies": func(*world, *habit, int, *chain.Payment) {}, // every node gets them
	"gaps":   func(_ *world, h *habit, index int, p *chain.Payment) { p.Nonce += uint64(1 + index*h.nonces/h.size) },
	"overdrafts": func(w *world, _ *habit, _ int, p *chain.Payment) {
		p.Amount = pick(w.dice, w.headAccount(p.From).Balance, math.MaxUint64)
	},
	"new accounts": func(w *world, _ *habit, _ int, p *chain.Payment) { p.To = chain.Key(w.dice.hash()) },
}

var pestNames = slices.Sorted(maps.Keys(pests))

func (w *world) headAccount(address chain.Key) chain.Account {
	return w.model.batch(w.model.head().Tip.ID).accounts[address]
}

// pester has a hostile client go from one habit to the next, until it is stopped or has made its plan's payments.
func (w *world) pester() (stop func()) {
	left := w.plan.pestPayments
	var h habit
	var blocks int
	var tip chain.BatchRef
	var again func()
	again = func() {
		if left <= 0 || len(w.plan.pests) == 0 {
			return
		}
		w.after(w.dice.span(0, 200*time.Millisecond), again)
		if tip == w.model.head().Tip {
			return
		}
		if blocks == 0 {
			h, blocks = w.drawHabit(), w.dice.between(1, 5)
			w.note("hostile client: "+h.kind, h.size, h.nonces, h.to, h.apart)
		}
		tip, blocks = w.model.head().Tip, blocks-1
		left -= w.indulge(&h)
	}
	again()
	return func() { left = 0 }
}

func (w *world) drawHabit() habit {
	d := w.dice
	h := habit{kind: pick(d, w.plan.pests...), size: max(w.plan.pestPost>>pick(d, 0, 0, 1, 3, 6), 1), to: w.nodes}
	h.nonces, h.apart = pick(d, 1, 1, 4, 30), h.kind != "copies" && d.chance(0.5)
	if h.kind != "copies" && d.chance(0.3) {
		h.to = w.someNodes()
	}
	return h
}

// indulge makes one post to each of a habit's nodes, and returns how many payments it signed.
func (w *world) indulge(h *habit) (signed int) {
	var post []*payment
	for i, n := range h.to {
		if post == nil || h.apart {
			post = w.signPost(h, w.plan.firstPest()+i%pestWallets)
			signed += len(post)
		}
		for _, pay := range post[:len(post)-w.dice.IntN(len(post)/100+1)] {
			// A real node reads no more from a client while its cores are behind.
			if !n.running() || n.process.cores.busyUntil.Sub(w.now) > time.Second {
				break
			}
			n.process.post(pay)
			pay.holder = nil // a node may ration these for as long as it likes
		}
	}
	return signed
}

func (w *world) signPost(h *habit, sender int) (post []*payment) {
	from := w.wallets.keys[sender].Public()
	next := w.headAccount(from).Nonce
	for i := range h.size {
		p := chain.Payment{
			From: from, To: w.genesis.FeeAccount, Amount: 1, Nonce: next + uint64(i),
			Expires: w.now.Add(longLife).Seconds(), Reference: w.dice.Uint64(),
		}
		pests[h.kind](w, h, i, &p)
		post = append(post, w.signPayment(sender, p))
	}
	return post
}
