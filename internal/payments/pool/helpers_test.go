package pool

import (
	"encoding/binary"
	"sync"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

const (
	roomy  = 1 << 20
	plenty = 1 << 50
)

var usualRation = ledger.Ration{Overdrafts: OverdraftsPerSecond, Openings: roomy}

// rig is a pool on a ledger of nonces, in which every sender exists unless it is closed,
// and has plenty unless its balance is set.
type rig struct {
	*Pool
	t        testing.TB
	ledger   sync.RWMutex
	nonces   map[chain.Key]uint64
	closed   map[chain.Key]bool
	balances map[chain.Key]uint64
	// behind has blocks leave runs waiting.
	behind     bool
	goneOwners [4]bool
	opened     int
	runs       uint32
	spare      int
	headRules  chain.LedgerRules
}

const openingsPerSecond = 100

func newRig(t testing.TB, limit int) *rig {
	r := &rig{t: t, nonces: map[chain.Key]uint64{}, closed: map[chain.Key]bool{}, balances: map[chain.Key]uint64{}}
	r.headRules = chain.LedgerRules{Fee: 1, MaxBatch: 1 << 14, NewAccounts: openingsPerSecond}
	r.Pool = New(chain.Hash{}, r, limit, time.Second)
	return r
}

// HeadStandings is for orders, which this rig does not have.
func (r *rig) HoldsEarlyOrder([]chain.Payment) bool { return false }

func (r *rig) HeadStandings(int, func(int) *chain.Payment) []ledger.Standing { panic("no orders") }

func (r *rig) HeadSenders(n int, sender func(int) (*chain.Key, ledger.Places)) []chain.Account {
	accounts := make([]chain.Account, n)
	for i := range accounts {
		address, _ := sender(i)
		account, exists, _ := r.Head(*address)
		accounts[i] = account
		if !exists {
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

func (r *rig) Final(key chain.Key) (chain.Account, bool, chain.BatchRef) { return r.Head(key) }

func (r *rig) HeadSize() int                { return 1 + r.opened }
func (r *rig) HeadRules() chain.LedgerRules { return r.headRules }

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
		if err := r.post(now, payments[i]); err != nil {
			r.t.Fatal(err)
		}
	}
}

func (r *rig) post(now chain.Time, p chain.Payment) error {
	return r.Submit(now, &p, p.ID(chain.Hash{}))
}

func (r *rig) screen(p chain.Payment) (checked bool, err error) {
	var refusal [1]error
	checked = r.Screen(0, ledger.LotOf(&p, p.ID(chain.Hash{})), refusal[:])[0]
	return checked, refusal[0]
}

func (r *rig) holds(p chain.Payment) bool { return r.Holds(&p, p.ID(chain.Hash{})) }

func (r *rig) why(now chain.Time, p chain.Payment) chain.Reason {
	return r.Why(now, &p, p.ID(chain.Hash{}))
}

// hand gives the pool payments as their owner.
func (r *rig) hand(now chain.Time, payments ...chain.Payment) {
	r.deliver(now, Delivery{From: key(-9), At: now}, payments...)
}

func (r *rig) deliver(now chain.Time, d Delivery, payments ...chain.Payment) {
	r.Own(now, r.Wanted(now, ledger.NewLot(chain.Hash{}, payments, nil), d), d)
}

// cut is the next run of an owner that has all the rations.
func (r *rig) cut(now chain.Time, most int) []chain.Payment {
	r.runs++
	return r.Cut(now, r.runs, most, r.spare, Shares{1, 1}).Payments
}

// block commits payments, and has the chain reach a time.
func (r *rig) block(now chain.Time, payments ...chain.Payment) {
	r.commit(payments)
	r.Reached(now, !r.behind)
	r.Prune(now, now)
}

// Prune is all that a node does for its pool when the head has moved.
func (p *Pool) Prune(now, dated chain.Time) {
	if p.FollowHead(now, dated) {
		p.Sweep()
	}
}

// handOver returns the payments that go to an owner of each rank.
func (r *rig) handOver(now chain.Time, busy bool) (byRank [4][]chain.Payment) {
	owners := fourOwners{gone: r.goneOwners}
	r.HandOver(now, WayOf(busy), roomy, &owners)
	return owners.handed
}

// fourOwners are every sender's. The key of each is its rank.
type fourOwners struct {
	handed [4][]chain.Payment
	gone   [4]bool
	isSelf bool
}

const ownersShare = 100

func (o *fourOwners) Hand(p *chain.Payment, _ chain.Key, from int) (Owner, bool) {
	for rank := from; rank < len(o.handed); rank++ {
		if !o.gone[rank] {
			o.handed[rank] = append(o.handed[rank], *p)
			return Owner{Key: chain.Key{byte(rank)}, Rank: rank, IsSelf: o.isSelf}, true
		}
	}
	return Owner{}, false
}

func (o *fourOwners) Share(owner chain.Key) (int, Health) {
	if o.gone[owner[0]] {
		return ownersShare, Unable
	}
	return ownersShare, Able
}

func (o *fourOwners) Batch() int { return roomy }

func (o *fourOwners) Tell(*chain.Payment, []chain.Key, Audience) int { return 0 }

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

func rival(p chain.Payment) chain.Payment {
	p.Reference++
	return p
}
