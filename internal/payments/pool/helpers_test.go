package pool

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

const (
	unlimited = 1 << 30
	plenty    = 1 << 50
)

// marks is a verifier for which a signature is good unless its first byte is set.
type marks struct{ checked atomic.Int64 }

func (m *marks) Verify(c chain.Claim) bool {
	m.checked.Add(1)
	return c.Signature[0] == 0
}

func (m *marks) Forged(claims []chain.Claim) (forged []int) {
	for i, c := range claims {
		if !m.Verify(c) {
			forged = append(forged, i)
		}
	}
	return forged
}

// rig is a pool on a ledger of nonces, in which every sender exists unless it is closed,
// and has plenty unless its balance is set.
type rig struct {
	*Pool
	t        testing.TB
	verifier marks
	ledger   sync.RWMutex
	nonces   map[chain.Key]uint64
	closed   map[chain.Key]bool
	balances map[chain.Key]uint64
	opened   int
}

func newRig(t testing.TB, limits Limits) *rig {
	r := &rig{t: t, nonces: map[chain.Key]uint64{}, closed: map[chain.Key]bool{}, balances: map[chain.Key]uint64{}}
	r.Pool = New(chain.Hash{}, &r.verifier, r, limits)
	return r
}

func (r *rig) HeadSenders(n int, sender func(int) (*chain.Key, ledger.Places)) []chain.Account {
	return r.HeadAccounts(n, func(i int) *chain.Key {
		address, _ := sender(i)
		return address
	})
}

func (r *rig) HeadAccounts(n int, address func(int) *chain.Key) []chain.Account {
	accounts := make([]chain.Account, n)
	for i := range accounts {
		account, exists, _ := r.Head(*address(i))
		if accounts[i] = account; !exists {
			accounts[i].Nonce = ledger.NoAccount
		}
	}
	return accounts
}

func (r *rig) Head(key chain.Key) (chain.Account, bool, chain.BatchRef) {
	r.ledger.RLock()
	defer r.ledger.RUnlock()
	balance, set := r.balances[key]
	if !set {
		balance = plenty
	}
	return chain.Account{Nonce: r.nonces[key], Balance: balance}, !r.closed[key], chain.BatchRef{}
}

func (r *rig) HeadSize() int { return 1 + r.opened }
func (r *rig) Fee() uint64   { return 1 }

func (r *rig) commit(payments []chain.Payment) {
	r.ledger.Lock()
	defer r.ledger.Unlock()
	for _, p := range payments {
		if p.Nonce != r.nonces[p.From] {
			r.t.Errorf("selected nonce %d when the next is %d", p.Nonce, r.nonces[p.From])
		}
		r.nonces[p.From]++
	}
}

func (r *rig) submit(now chain.Time, payments ...chain.Payment) {
	r.t.Helper()
	for i := range payments {
		if err := r.Submit(now, &payments[i]); err != nil {
			r.t.Fatal(err)
		}
	}
}

func (r *rig) offer(peer int, now chain.Time, payments ...chain.Payment) {
	r.t.Helper()
	if err := r.Offer(seat(peer), now, encode(payments...)); err != nil {
		r.t.Fatal(err)
	}
}

// seat is a validator with next to no stake.
func seat(i int) Peer { return Peer{key(i), 1e-9} }

func key(i int) (k chain.Key) {
	binary.BigEndian.PutUint64(k[:], uint64(i))
	return k
}

func pay(from int, nonce uint64) chain.Payment {
	return chain.Payment{From: key(from), To: key(-1), Nonce: nonce, Expires: 3600}
}

// run returns one sender's payments with count nonces from first up.
func run(from int, first uint64, count int) []chain.Payment {
	payments := make([]chain.Payment, count)
	for i := range payments {
		payments[i] = pay(from, first+uint64(i))
	}
	return payments
}

func encode(payments ...chain.Payment) (raw []byte) {
	for i := range payments {
		raw = payments[i].Append(raw)
	}
	return raw
}

func decode(raw []byte) (payments []chain.Payment) {
	for one := range slices.Chunk(raw, chain.PaymentSize) {
		payments = append(payments, chain.DecodePayment(one))
	}
	return payments
}

func expect(t testing.TB, got []chain.Payment, want ...chain.Payment) {
	t.Helper()
	if len(got) != len(want) {
		t.Fatalf("got %d payments, want %d", len(got), len(want))
	}
	for i, p := range got {
		if w := want[i]; p != w {
			t.Fatalf("payment %d is %x/%d/%d, want %x/%d/%d", i, p.From[:8], p.Nonce, p.Amount, w.From[:8], w.Nonce, w.Amount)
		}
	}
}
