package recorder

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"harbor.example/audit/spec"
)

// A thief's payments are each a third of its limit, so that the third passes it with its fees, or meets it if there are none.
const grantAmount, theftsInRound = 3000, 6

// A grantor is an account that two of three keys control, one of them a passkey. It gives rights to a user, and takes them back.
type grantor struct {
	*treasurer
	account, user spec.Secret
	// board has the two who sign for the controller.
	board      []spec.Signer
	controller spec.Right
	rounds     int
}

// A deed is one order of the grantor's.
type deed struct {
	spec.Envelope
	spec.Change
	rows    []spec.Transfer
	signers []spec.Signer
}

// startGrantor has the first treasurer fund it, and be its sponsor.
func (r *Recorder) startGrantor(ctx, after context.Context) {
	g := &grantor{
		treasurer: &treasurer{Recorder: r, random: r.Random(450), secret: r.treasurers()[0]},
		account:   spec.Wallet(fmt.Sprint("audit-grantor-", time.Now().UnixNano()), 0), user: spec.Wallet("audit-user", 0),
	}
	g.board = []spec.Signer{g.account}
	add(r, &r.controllers, ownWarrantor(g.account), warrantor{g.account.Key(), spec.AnyOf(1, g.user), []spec.Signer{g.user}})
	r.every(ctx, time.Second, func() {
		r.busyWorkers.Add(1)
		defer r.busyWorkers.Add(-1)
		if g.rounds == 0 {
			capital := g.deed("capital", spec.Hash{}, spec.Right{}, g.secret).paying(g.account.Key(), r.Net.Balance/100)
			capital.Payer = g.secret.Key()
			g.insist(after, g.random, capital)
		}
		[]func(context.Context){g.replaceKeys, g.revokeLimit, g.captureHold}[g.rounds%3](after)
		g.rounds++
	})
}

func (g *grantor) deed(name string, space spec.Hash, right spec.Right, signers ...spec.Signer) deed {
	id := sha256.Sum256(fmt.Appendln(nil, g.account.Key(), g.rounds, name))
	return deed{Envelope: spec.Envelope{Chain: g.Chain, Payer: g.account.Key(), OrderID: id, Space: space, Right: right}, signers: signers}
}

func (g *grantor) change(name string, change spec.Change) deed {
	d := g.deed(name, spec.ControllersSpace, g.controller, g.board...)
	d.Change = change
	return d
}

func (d deed) paying(to spec.Hash, amount uint64) deed {
	d.rows = []spec.Transfer{{To: to, Amount: amount, Reference: d.OrderID}}
	return d
}

// try signs a deed on a new proof, and reports whether its order is paid for good.
func (g *grantor) try(ctx context.Context, random *rand.Rand, d deed, window uint64) (paid bool) {
	view, err := g.askLasting(ctx, g.anyNode(random), d.Undated(), random.IntN(provenEvery) == 0)
	if err != nil || view.Orders[0].State != "unknown" {
		return err == nil
	}
	d.Since, d.Expiry, d.MaxFee = view.Since, view.Since+window, math.MaxUint64-random.Uint64N(1<<32)
	return g.seeThrough(ctx, random, spec.SignAs(d.Envelope, d.rows, d.Change, d.signers...)) == spec.Final
}

func (g *grantor) insist(ctx context.Context, random *rand.Rand, d deed) {
	for !g.try(ctx, random, d, fullWindow) && Sleep(ctx, 200*time.Millisecond) {
	}
}

// race has a thief pay about the time of a revocation, and once more when that is final.
func (g *grantor) race(ctx context.Context, revocation deed, right spec.Right, signers ...spec.Signer) {
	theft := func(n int) deed {
		return g.deed(fmt.Sprint("theft ", n), spec.Hash{}, right, signers...).paying(g.wallets[0].Key(), grantAmount/3)
	}
	var thieves sync.WaitGroup
	for n := range theftsInRound {
		d, random := theft(n), rand.New(rand.NewPCG(g.random.Uint64(), 0))
		thieves.Go(func() {
			Sleep(ctx, time.Duration(random.IntN(1000))*time.Millisecond)
			g.try(ctx, random, d, briefWindow)
		})
	}
	Sleep(ctx, time.Duration(g.random.IntN(1500))*time.Millisecond)
	g.insist(ctx, g.random, revocation)
	g.try(ctx, g.random, theft(theftsInRound), briefWindow)
	thieves.Wait()
}

func (g *grantor) replaceKeys(ctx context.Context) {
	keys := []spec.Signer{spec.NewPasskey(), spec.Wallet("audit-board", 2*g.rounds), spec.Wallet("audit-board", 2*g.rounds+1)}
	next := spec.AnyOf(2, keys...)
	add(g.Recorder, &g.controllers, warrantor{g.account.Key(), next, keys})
	g.race(ctx, g.change("control", spec.Change{Control: &next}), g.controller, g.board...)
	g.controller, g.board = spec.Right{Keyholders: next}, keys[g.rounds%2:][:2]
}

func (g *grantor) give(ctx context.Context, grant spec.Grant) spec.Right {
	grant.Keyholders, grant.Amount = spec.AnyOf(1, g.user), grantAmount
	making := g.change("grant", spec.Change{Gives: &grant})
	g.insist(ctx, g.random, making)
	return spec.Right{Keyholders: grant.Keyholders, Grant: making.Key()}
}

func (g *grantor) revokeLimit(ctx context.Context) {
	right := g.give(ctx, spec.Grant{End: spec.Never, Period: 60 * 60})
	g.race(ctx, g.change("end", spec.Change{Ends: &right.Grant}), right, g.user)
}

// captureHold has the grantor try to take the hold back first, and its merchant to take too much.
func (g *grantor) captureHold(ctx context.Context) {
	shop := g.wallets[1].Key()
	right := g.give(ctx, spec.Grant{End: uint64(time.Now().Add(24 * time.Hour).Unix()), Payee: shop})
	g.try(ctx, g.random, g.change("grab", spec.Change{Ends: &right.Grant}), briefWindow)
	g.try(ctx, g.random, g.deed("too much", shop, right, g.user).paying(shop, grantAmount+1), briefWindow)
	capture := g.deed("capture", shop, right, g.user, g.secret).paying(shop, 1+g.random.Uint64N(grantAmount))
	capture.Sponsor, capture.Ends = g.secret.Key(), &right.Grant
	g.insist(ctx, g.random, capture)
}
