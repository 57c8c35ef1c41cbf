package load

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

// A Right is what a job lets another key do with its payer's money.
type Right struct {
	// Limit is the most that the key may spend with its fees, or 0 if it is the account's own.
	Limit uint64 `json:"limit,string,omitempty"`
	// Captured says that the right is a hold whose end is far off, so that its merchant must get the money.
	Captured bool `json:"captured,omitempty"`
}

// An Act is what a transaction does about a job's Right.
type Act string

// A Capture spends and ends the right. A Grab is the payer's end of a hold before its time.
const (
	Give    Act = "give"
	Spend   Act = "spend"
	Capture Act = "capture"
	Revoke  Act = "revoke"
	Grab    Act = "grab"
)

const (
	raceEvery = 2 * jobEvery
	// raceLife outlasts a reset, and lets a load see a loser dropped.
	raceLife = 30
	// A limit or a hold has so many of a race's units. A thief tries to take twice as many.
	raceUnits = 5
)

// A race is a job in which the owner of an account takes a right back while another key uses it.
type race struct {
	*office
	index              uint32
	payer, other, user *keys.Private
	unit               uint64
	// right is how the user signs, with the envelope's space, and until when.
	right   tx.Authority
	space   chain.Key
	end     uint64
	sponsor *keys.Private
	// given and over say that the right's making, and then its end, are final.
	given, over atomic.Bool
	workers     sync.WaitGroup
}

var races = []struct {
	kind string
	run  func(*race, context.Context, *rand.Rand)
}{
	{"stolen hot key", (*race).revokeLimit}, {"hold", (*race).captureHold}, {"subscription", (*race).endSubscription},
	{"hold at its end", (*race).outlastHold}, {"stolen key", (*race).replaceKey},
}

func (o *office) runRaces(ctx, sending context.Context) {
	for n := 0; pause(sending, time.Duration(n)*raceEvery-o.now()); n++ {
		its := races[n%len(races)]
		r := &race{office: o, payer: o.firms[n%firms], other: o.firms[(n+1)%firms], user: o.record.officePayer(-1 - n), unit: o.wealth / poorShare, end: tx.Never}
		o.begin(func() {
			o.with(func() {
				r.index = uint32(len(o.record.Jobs))
				o.record.Jobs = append(o.record.Jobs, Job{Kind: its.kind, Payer: r.payer.Public(), Right: &Right{}})
			})
			its.run(r, ctx, rand.New(rand.NewPCG(o.Plan.Seed, uint64(n))))
			r.workers.Wait()
			r.note(func(job *Job) { job.Ended, job.Starved = ctx.Err() == nil, r.starves() })
		})
	}
}

func (r *race) note(change func(*Job)) { r.with(func() { change(&r.record.Jobs[r.index]) }) }

func (r *race) starves() bool {
	return slices.ContainsFunc([]*keys.Private{r.payer, r.other}, func(key *keys.Private) bool {
		_, starved := r.starved.Load(key.Public())
		return starved
	})
}

func (r *race) revokeLimit(ctx context.Context, rng *rand.Rand) {
	r.give(ctx, tx.Grant{End: tx.Never, Period: tx.Never})
	r.steal(ctx, rng, tx.Step{Ends: []tx.End{{Grant: r.right.Grant}}})
}

func (r *race) endSubscription(ctx context.Context, rng *rand.Rand) {
	r.sponsor = r.other
	r.give(ctx, tx.Grant{End: tx.Never, Period: tx.Never, Payee: r.other.Public()})
	r.steal(ctx, rng, tx.Step{Ends: []tx.End{{Grant: r.right.Grant}}})
}

// replaceKey has the thief and the owner share the key of a new account.
func (r *race) replaceKey(ctx context.Context, rng *rand.Rand) {
	board := must.Get(tx.NewKeyholders(2, tx.OneKey(r.payer.Public()).Keys[0], tx.OneKey(r.other.Public()).Keys[0]))
	r.payer, r.right = r.user, tx.Authority{Account: r.user.Public()}
	r.note(func(job *Job) { job.Payer = r.user.Public() })
	r.workers.Go(func() { r.fund(ctx, tx.Transfer{To: r.user.Public(), Amount: 4 * raceUnits * r.unit}) })
	r.steal(ctx, rng, tx.Step{Control: &tx.Control{Keyholders: board}})
}

// steal sends each payment twice, about the time of the revocation, and one more once that is final.
func (r *race) steal(ctx context.Context, rng *rand.Rand, revocation tx.Step) {
	soon := func() time.Duration { return time.Duration(rng.Int64N(int64(2 * time.Second))) }
	spend := func(id int) {
		r.send(ctx, Spend, r.use(fmt.Sprint(id), r.pay(1)), func(why tx.Refusal) bool {
			return why == tx.RefusedLimit || why == tx.RefusedSigners || r.over.Load() || r.given.Load() && why == tx.RefusedNoGrant
		})
	}
	for i := range 4 * raceUnits {
		after := soon()
		r.workers.Go(func() {
			if pause(ctx, after) {
				spend(i / 2)
			}
		})
	}
	if pause(ctx, soon()) {
		r.over.Store(r.insist(ctx, Revoke, func() *tx.Signed { return r.own("revoke", r.second(), revocation) }))
		spend(-1)
	}
}

func (r *race) captureHold(ctx context.Context, _ *rand.Rand) {
	r.give(ctx, tx.Grant{End: r.second() + 24*60*60, Payee: r.other.Public()})
	r.note(func(job *Job) { job.Right.Captured = true })
	r.grab(ctx)
	for range 2 {
		r.workers.Go(func() { r.over.Store(r.insist(ctx, Capture, r.capture)) })
	}
}

// outlastHold has the merchant capture in the hold's last seconds, and the payer take it back straight after.
func (r *race) outlastHold(ctx context.Context, rng *rand.Rand) {
	r.give(ctx, tx.Grant{End: r.second() + 3, Payee: r.other.Public()})
	r.grab(ctx)
	var settled atomic.Bool
	after := time.Duration(rng.Int64N(int64(4 * time.Second)))
	r.workers.Go(func() {
		if pause(ctx, after) {
			r.send(ctx, Capture, r.capture(), func(tx.Refusal) bool { return false })
		}
		settled.Store(true)
	})
	for pause(ctx, refusedPause) && r.second() <= r.end {
	}
	for ended := false; !ended && pause(ctx, retryGap) && !r.starves(); {
		sure := r.given.Load() && settled.Load()
		back := r.own("back", r.second(), tx.Step{Ends: []tx.End{{Grant: r.right.Grant}}})
		ended = r.send(ctx, Revoke, back, func(why tx.Refusal) bool { return why == tx.RefusedEnded && r.given.Load() && settled.Load() }) || sure
	}
	r.over.Store(true)
}

func (r *race) grab(ctx context.Context) {
	t := r.own("grab", min(r.second(), r.end), tx.Step{Ends: []tx.End{{Grant: r.right.Grant}}})
	r.workers.Go(func() {
		r.send(ctx, Grab, t, func(why tx.Refusal) bool { return why == tx.RefusedHold || r.given.Load() })
	})
}

// give does not wait, so that a reset can revoke a grant under those who use it.
func (r *race) give(ctx context.Context, g tx.Grant) {
	g.Keyholders, g.Amount = tx.OneKey(r.user.Public()), raceUnits*r.unit
	sign := func() *tx.Signed { return r.own("give", r.second(), tx.Step{Grant: &g}) }
	r.right, r.space, r.end = tx.Authority{Account: r.payer.Public(), Keyholders: g.Keyholders, Grant: sign().Key()}, g.Payee, g.End
	r.note(func(job *Job) { job.Right.Limit = g.Amount })
	r.workers.Go(func() { r.given.Store(r.insist(ctx, Give, sign)) })
}

func (r *race) pay(units uint64) tx.Step {
	return tx.Step{Transfers: []tx.Transfer{{To: r.other.Public(), Amount: units * r.unit}}}
}

func (r *race) capture() *tx.Signed {
	step := r.pay(raceUnits - 2)
	step.Ends = []tx.End{{Grant: r.right.Grant}}
	return r.use("capture", step)
}

func (r *race) own(id string, since uint64, step tx.Step) *tx.Signed {
	return r.signAs(tx.Envelope{Payer: tx.Authority{Account: r.payer.Public()}, Space: tx.ControllersSpace, Since: since, Expiry: since + raceLife}, id, step, r.payer)
}

func (r *race) use(id string, step tx.Step) *tx.Signed {
	since := min(r.second(), r.end)
	e := tx.Envelope{Payer: r.right, Space: r.space, Since: since, Expiry: min(since+raceLife, r.end)}
	if r.sponsor == nil {
		return r.signAs(e, id, step, r.user)
	}
	e.Sponsor = &tx.Authority{Account: r.sponsor.Public()}
	return r.signAs(e, id, step, r.user, r.sponsor)
}

// signAs gives each signing another transaction's ID, as separate devices' would have.
func (r *race) signAs(e tx.Envelope, id string, step tx.Step, signers ...*keys.Private) *tx.Signed {
	e.Chain, e.ID, e.MaxFee = r.record.ChainID, tx.HashID(fmt.Sprintf("%x/%d/%s", r.record.reference(0, 0), r.index, id)), math.MaxUint64-rand.Uint64N(1<<48)
	d := must.Get(tx.NewDraft(e, step))
	for _, signer := range signers {
		must.Do(d.Sign(signer))
	}
	return must.Get(d.Step(0))
}

// insist signs an order again until it has entered for good.
func (r *race) insist(ctx context.Context, act Act, sign func() *tx.Signed) (entered bool) {
	for !entered && pause(ctx, retryGap) && !r.starves() {
		entered = r.send(ctx, act, sign(), func(tx.Refusal) bool { return false })
	}
	return entered
}

// send reports whether the transaction's order has entered for good. One that has been in a block is followed to its end.
func (r *race) send(ctx context.Context, act Act, t *tx.Signed, hopeless func(tx.Refusal) bool) (entered bool) {
	_, sponsored := t.Sponsor()
	try := Try{ID: t.ID(), Key: t.Key(), Lasting: true, Act: act, Sum: t.Sum(), Sponsored: sponsored}
	defer r.note(func(job *Job) { job.Tries = append(job.Tries, try) })
	for node := noNode; pause(ctx, retryGap); {
		node = r.roster.pick(node)
		refusal := r.stay(ctx, node, t, &try)
		switch last := try.Last(); {
		case last.Status == chain.StatusFinal && rand.IntN(provenEvery) == 0:
			try.Proof = r.prove(ctx, node, t.ID())
			return true
		case last.Status.Settled():
			return last.Status == chain.StatusFinal || last.Reason == chain.ReasonReplaced
		case refusal == nil:
		case !try.IsOwedAReceipt() && (refusal.Code == api.CodeExpired || refusal.Code == api.CodeOrderClosed || r.starves() || refusal.Refusal != "" && hopeless(refusal.Refusal)):
			return refusal.Refusal == tx.RefusedTaken
		default:
			pause(ctx, refusedPause)
		}
	}
	return false
}
