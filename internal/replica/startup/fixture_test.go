package startup

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/signer"
	"harbor.example/kestrel/keys"
)

// A rig is validator 0, at height 10. Validators 0 to 3 are the set, and a registration would bring 3 to 6.
type rig struct {
	*Machine
	*View
	t      *testing.T
	chain  *anchortest.Chain
	sets   [2]*chain.Set
	linked []chain.Key
	// onDisk is what the machine last asked to have saved.
	onDisk    signer.Marks
	unstarted bool
	// listed, once set, is the only record that the anchor lets the key sign by.
	listed chain.Hash
	// stuck keeps the round from ending.
	stuck   bool
	closing *anchor.Closing
}

func newRig(t *testing.T, marks signer.Marks) *rig {
	r := &rig{t: t, chain: anchortest.New(7, 7, time.Minute), onDisk: marks}
	all := r.chain.Genesis.Validators
	r.sets = [2]*chain.Set{chain.NewSet(slices.Clone(all[:4]), 4), chain.NewSet(slices.Clone(all[3:]), 4)}
	for _, v := range all[1:] {
		r.linked = append(r.linked, v.Key)
	}
	r.View = &View{Now: 100_000, Fresh: true, Set: r.sets[0], LedgerLevel: true}
	r.moveTo(10)
	r.Machine = New(Config{
		ChainID: r.chain.ID, Self: r.key(0), Verifier: keys.Verifier{}, Challenge: chain.Hash{1},
		BlockInterval: func() time.Duration { return time.Second }, Epoch: func() time.Duration { return 0 }, Log: slog.New(slog.DiscardHandler),
		SetAt:     func(cursor uint64) *chain.Set { return r.sets[cursor] },
		SettledAt: func(chain.Fork) chain.Height { return 5 },
		Closing:   func() *anchor.Closing { return r.closing }, SignerDown: func() bool { return false },
		Confirmed:   func() bool { return true },
		Unstarted:   func() bool { return r.unstarted },
		Listed:      func() chain.Hash { return r.listed },
		AwaitsStart: func(record chain.Hash) bool { return r.unstarted || (!r.listed.IsZero() && r.listed != record) },
		SavedStart:  func(chain.Key) chain.Hash { return r.listed },
		Linked:      func(yield func(chain.Key) bool) { slices.Values(r.linked)(yield) },
	}, signer.Record{Marks: marks})
	return r
}

func (r *rig) key(i int) chain.Key { return r.chain.Key(i).Public() }

func (r *rig) moveTo(height chain.Height) {
	r.Head, r.Published, r.Valid = chain.Header{Fork: r.Fork, Height: height}, height, nil
}

// answer has peers answer the survey, and say that they vote unless the answer rules that out.
func (r *rig) answer(a wire.Survey, peers ...int) {
	a.Challenge = r.question().ID
	for _, i := range peers {
		status := wire.Status{Fork: a.Fork, Height: a.Height, Oldest: 1, Voting: !a.Unconfirmed && !a.Recovering}
		r.Hear(r.Now, r.key(i), &wire.Message{Status: &status})
		r.Answered(r.key(i), &a, r.Last.Position)
	}
	r.step()
}

func (r *rig) step() Output {
	if !r.stuck {
		r.RoundEnds = r.Now.Add(time.Second)
	}
	out := r.Step(r.View)
	if out.Save != nil {
		r.onDisk = *out.Save
	}
	r.Publish(r.View)
	return out
}

// pass lets time go by, in which the given peers keep sending a message.
func (r *rig) pass(d time.Duration, m wire.Message, peers ...int) (unheard []chain.Key) {
	for end := r.Now.Add(d); r.Now < end; {
		r.Now += 50
		for _, i := range peers {
			r.Hear(r.Now, r.key(i), &m)
		}
		unheard = append(unheard, r.step().Unheard...)
	}
	return unheard
}

func (r *rig) expect(want State) {
	r.t.Helper()
	if r.step(); r.State() != want {
		r.t.Fatalf("got %+v, want %+v; waiting for %q", r.State(), want, r.Waiting(r.View))
	}
}

func (r *rig) lossesOnDisk() signer.Marks {
	marks := r.onDisk
	marks.Name = chain.Hash{}
	return marks
}

func (r *rig) vouches() bool {
	a := r.Answer(r.View, r.key(1), chain.Hash{}, nil)
	return !a.Recovering && !a.Unconfirmed
}

func (r *rig) commitAt(height chain.Height) *chain.Certificate {
	cert := r.chain.Certify(chain.Header{Height: height, SetHash: r.Set.Hash()}, r.Set, 4)
	return &cert
}

var (
	waiting = State{}
	ready   = State{Ready: true}
	voting  = State{Ready: true, Voting: true}
	lost    = signer.Marks{Recovering: true}
)
