package client

import (
	"encoding/json"
	"os"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
)

type vectorPayment struct {
	To                                byte
	Amount, Reference, Nonce, Expires uint64
}

func (v vectorPayment) payment() *chain.Payment {
	return &chain.Payment{To: chain.Key{v.To}, Amount: v.Amount, Reference: v.Reference, Nonce: v.Nonce, Expires: v.Expires}
}

// The TypeScript client runs the same file.
func TestSharedVectors(t *testing.T) {
	var vectors struct {
		Moves  []move
		States map[State]map[move]State
		Nonces []struct {
			Name             string
			Floor, Committed uint64
			Taken, Want      []uint64
		}
		Holds []struct {
			Name      string
			Strangers []vectorPayment
			Orders    []struct {
				vectorPayment
				Key    string
				IfHeld Choice `json:"if_held"`
				Accept *uint64
			}
			Unseen int
			Want   []struct {
				Move  move
				Match *uint64
			}
		}
		Keys []struct {
			Key   string
			Valid bool
		}
	}
	must.Pass(t, json.Unmarshal(must.Get(os.ReadFile("testdata/book.json")), &vectors))
	if len(vectors.States)*len(vectors.Moves)*len(vectors.Nonces)*len(vectors.Holds)*len(vectors.Keys) == 0 {
		t.Fatal("a kind of vector is missing")
	}
	for state, allowed := range vectors.States {
		for _, m := range vectors.Moves {
			want, ok := allowed[m]
			if !ok {
				want = state
			}
			if got := newBook().move(&Entry{State: state, Payment: new(chain.Payment)}, m, nil, nil).State; got != want {
				t.Errorf("%s, then %s: got %s, want %s", state, m, got, want)
			}
		}
	}
	for _, v := range vectors.Nonces {
		b := newBook()
		b.Floor = v.Floor
		take := func(nonce uint64) uint64 {
			p := &chain.Payment{Nonce: nonce}
			return b.move(b.recordPayment(p, "", false), moveSign, p, nil).Payment.Nonce
		}
		for _, nonce := range v.Taken {
			take(nonce)
		}
		var got []uint64
		for range v.Want {
			got = append(got, take(b.freeNonce(v.Committed)))
		}
		if !slices.Equal(got, v.Want) {
			t.Errorf("%s: got nonces %v, want %v", v.Name, got, v.Want)
		}
	}
	for _, v := range vectors.Holds {
		b, ids := newBook(), map[uint64]string{}
		for _, s := range v.Strangers {
			b.meet(stranger{Payment: *s.payment()})
			ids[s.Nonce] = s.payment().ID(chain.Hash{}).String()
		}
		for i, want := range v.Want {
			o := v.Orders[i]
			order := &Order{Key: o.Key, To: chain.Key{o.To}, Amount: o.Amount, Reference: o.Reference, IfHeld: o.IfHeld}
			if o.Accept != nil {
				order.Accept = ids[*o.Accept]
			}
			e := must.Get(b.enter(order))
			got, match := b.judge(e, order, &view{unseen: uint64(v.Unseen)}, chain.Hash{})
			if got == moveAdopt {
				b.adopt(e, match)
			} else if b.hold(e, order, match, chain.Hash{}); match != nil && match.takenBy != nil {
				match = nil
			}
			if got != want.Move || (match == nil) != (want.Match == nil) || (match != nil && match.Payment.Nonce != *want.Match) {
				t.Errorf("%s, order %d: got %s for %+v", v.Name, i, got, match)
			}
		}
	}
	for _, v := range vectors.Keys {
		if err := (&Order{Key: v.Key, To: keys.Generate().Public()}).check(); (err == nil) != v.Valid {
			t.Errorf("the key %q: got %v", v.Key, err)
		}
	}
}
