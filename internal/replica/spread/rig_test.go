package spread

import (
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/chainstate/chainstatetest"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/peers/peerstest"
)

const maxBatch = 64

var self, proposer = peerstest.Key(0), peerstest.Key(1)

// A rig is a node in round 0 of the height after its head, where validator i proposes at height i. It is also
// a ledger of rich senders, a packer that shortens nothing, and a verifier that refuses only a marked signature.
type rig struct {
	*peerstest.Net
	state    *chainstate.State
	cfg      Config
	runs     *Runs
	receiver *Receiver
	nonces   map[chain.Key]uint64
	verified int
}

func newRig(stakes ...chain.Stake) *rig { return newRigOf(self, maxBatch, stakes...) }

func newRigOf(key chain.Key, batch int, stakes ...chain.Stake) *rig {
	r := &rig{Net: peerstest.New(stakes...), nonces: map[chain.Key]uint64{}}
	_, r.state = chainstatetest.New(0)
	r.cfg = Config{
		Genesis: &chain.Genesis{MaxBatch: batch, BlockInterval: time.Second}, Self: key, Key: r, Log: slog.New(slog.DiscardHandler),
		Verifier: r, Clock: r.Clock, Peers: r.Table, Chain: r.state, Turns: r, Packer: r,
	}
	r.cfg.Pool = pool.New(chain.Hash{}, r, r, pool.DefaultLimits(batch))
	r.runs = NewRuns(r.cfg)
	r.receiver = NewReceiver(r.runs, func(chain.BatchRef) bool { return false })
	return r
}

var equalStakes = slices.Repeat([]chain.Stake{100}, 20)

func newEqualRig() *rig { return newRig(equalStakes...) }

func (r *rig) Present() chain.Position {
	return chain.Position{Height: r.state.Head().Height + 1, Step: chain.Propose}
}
func (r *rig) Set() *chain.Set                                 { return r.Net.Set }
func (r *rig) FirstUp(h chain.Height, _ chain.Round) chain.Key { return peerstest.Key(int(h)) }

func (r *rig) Proposes(key chain.Key, at chain.Position) bool {
	return at.Height >= r.Present().Height && key == r.FirstUp(at.Height, 0)
}

func (r *rig) Public() chain.Key               { return r.cfg.Self }
func (r *rig) Sign(chain.Hash) chain.Signature { return chain.Signature{} }
func (r *rig) Verify(c chain.Claim) bool       { return c.Signature[0] == 0 }

func (r *rig) Forged(claims []chain.Claim) (forged []int) {
	for i, c := range claims {
		if r.verified++; !r.Verify(c) {
			forged = append(forged, i)
		}
	}
	return forged
}

func (r *rig) Head(key chain.Key) (chain.Account, bool, chain.BatchRef) {
	return chain.Account{Nonce: r.nonces[key], Balance: 1 << 40}, true, chain.BatchRef{}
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
		accounts[i], _, _ = r.Head(*address(i))
	}
	return accounts
}

func (r *rig) HeadSize() int         { return 1 }
func (r *rig) Fee() uint64           { return 1 }
func (r *rig) AnchoredAccounts() int { return 0 }

func (r *rig) Pack(buf []byte, payments []chain.Payment, _ int) ([]byte, []ledger.Places) {
	for i := range payments {
		buf = payments[i].Append(buf)
	}
	return buf, make([]ledger.Places, len(payments))
}

func (r *rig) Unpack(packed []byte, _ int) (payments []chain.Payment, _ []ledger.Places, _ error) {
	if len(packed)%chain.PaymentSize != 0 {
		return nil, nil, errors.New("malformed")
	}
	for raw := range slices.Chunk(packed, chain.PaymentSize) {
		payments = append(payments, chain.DecodePayment(raw))
	}
	return payments, make([]ledger.Places, len(payments)), nil
}

func (r *rig) planner() Planner {
	return Planner{Relays: r.Relays(peers.Progress{Set: r.Set()}), DirectBytes: 1}
}

func pay(sender int, nonce uint64) chain.Payment {
	return chain.Payment{From: chain.Key{byte(sender), byte(sender >> 8), byte(sender >> 16)}, Nonce: nonce, Expires: 3600}
}

func (r *rig) submit(t *testing.T, payments ...chain.Payment) {
	t.Helper()
	for i := range payments {
		if err := r.cfg.Pool.Submit(r.Clock.Now(), &payments[i]); err != nil {
			t.Fatal(err)
		}
	}
}

func seat(i int) pool.Peer { return pool.Peer{Key: peerstest.Key(i), Share: 0.05} }
