package spread

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/base/statement"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/chainstate/chainstatetest"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/peers/peerstest"
)

const maxBatch, balance = 64, 1 << 40

var self, proposer = peerstest.Key(0), peerstest.Key(1)

// A rig is a node in round 0 of the height after its head, where validator i proposes at height i. It is also
// a ledger of rich senders, a packer that shortens nothing, and a verifier that refuses only a marked signature.
type rig struct {
	*peerstest.Net
	state *chainstate.State
	cfg   Config
	Machines
	nonces   map[chain.Key]uint64
	verified int
	// final is the batch that the node is hastening to, or zero.
	final chain.BatchRef
}

func newRig(stakes ...chain.Stake) *rig { return newRigOf(self, maxBatch, stakes...) }

func newRigOf(key chain.Key, batch int, stakes ...chain.Stake) *rig {
	r := &rig{Net: peerstest.New(stakes...), nonces: map[chain.Key]uint64{}}
	_, r.state = chainstatetest.New(0)
	r.cfg = Config{
		Genesis: &chain.Genesis{MaxBatch: batch, BlockInterval: time.Second}, Self: key, Key: statement.Local(r), Log: slog.New(slog.DiscardHandler),
		Verifier: r, Clock: r.Clock, Peers: r.Table, Chain: r.state, Turns: r, Packer: r, Allows: func(release.Protocol) bool { return true },
	}
	r.cfg.Pool = pool.New(chain.Hash{}, r, pool.DefaultLimit(batch), time.Second)
	r.Machines = New(r.cfg, r)
	r.Runs.Settle(r.state.Head().Tip)()()
	return r
}

var equalStakes = slices.Repeat([]chain.Stake{100}, 20)

func newEqualRig() *rig { return newRig(equalStakes...) }

func (r *rig) Present() chain.Position {
	return chain.Position{Height: r.state.Head().Height + 1, Step: chain.Propose}
}
func (r *rig) Set() *chain.Set                                 { return r.Net.Set }
func (r *rig) FirstUp(h chain.Height, _ chain.Round) chain.Key { return peerstest.Key(int(h)) }

func (r *rig) Needs(ref chain.BatchRef) bool   { return ref == r.final }
func (r *rig) Hastens(ref chain.BatchRef) bool { return ref == r.final }
func (r *rig) InHaste() bool                   { return !r.final.ID.IsZero() }

func (r *rig) Level() bool { return true }

func (r *rig) Interval() time.Duration { return r.cfg.Genesis.BlockInterval }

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
	return chain.Account{Nonce: r.nonces[key], Balance: balance}, true, chain.BatchRef{}
}

// HeadStandings has no table, so it calls every order ready.
func (r *rig) HoldsEarlyOrder([]chain.Payment) bool { return false }

func (r *rig) HeadStandings(n int, payment func(int) *chain.Payment) []ledger.Standing {
	standings := make([]ledger.Standing, n)
	for i := range standings {
		if p := payment(i); p.Nonce < r.nonces[p.From] {
			standings[i] = ledger.Taken
		}
	}
	return standings
}

func (r *rig) HeadSenders(n int, sender func(int) (*chain.Key, ledger.Places)) []chain.Account {
	accounts := make([]chain.Account, n)
	for i := range accounts {
		address, _ := sender(i)
		accounts[i], _, _ = r.Head(*address)
	}
	return accounts
}

func (r *rig) Final(key chain.Key) (chain.Account, bool, chain.BatchRef) { return r.Head(key) }

func (r *rig) HeadSize() int     { return 1 }
func (r *rig) LargestBatch() int { return r.cfg.Genesis.MaxBatch }

func (r *rig) HeadRules() chain.LedgerRules {
	return chain.LedgerRules{Fee: 1, NewAccounts: 100, MaxBatch: r.cfg.Genesis.MaxBatch}
}

func (r *rig) AnchoredAccounts() int { return 0 }

func (r *rig) Pack(_ []byte, payments []chain.Payment, _ int) ([]byte, []ledger.Places) {
	return packed(payments...), make([]ledger.Places, len(payments))
}

func packed(payments ...chain.Payment) []byte {
	return appendPayments(binary.AppendUvarint(nil, uint64(len(payments))), payments)
}

func (r *rig) Unpack(packed []byte, _ int) (payments []chain.Payment, _ []ledger.Places, _ error) {
	_, size := binary.Uvarint(packed)
	packed = packed[size:]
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
	return chain.Payment{From: chain.Key{byte(sender), byte(sender >> 8), byte(sender >> 16)}, Nonce: nonce, Expires: 3600, Reference: 1}
}

func (r *rig) submit(t *testing.T, payments ...chain.Payment) {
	t.Helper()
	for i := range payments {
		if err := r.cfg.Pool.Submit(r.Clock.Now(), &payments[i], payments[i].ID(chain.Hash{})); err != nil {
			t.Fatal(err)
		}
	}
}

// runOf packs one payment with a nonce from each of count senders.
func runOf(firstSender, count int, nonce uint64) []byte {
	payments := make([]chain.Payment, count)
	for i := range payments {
		payments[i] = pay(firstSender+i, nonce)
	}
	return packed(payments...)
}

func forgery(sender int) chain.Payment {
	forged := pay(sender, 0)
	forged.Signature[0] = 1
	return forged
}

// show has an owner send runs.
func (r *rig) show(owner int, bodies ...[]byte) {
	for _, body := range bodies {
		r.Runs.OnRun(peerstest.Key(owner), wire.Run{Body: body})
	}
}

// confirm has all validators say that they have checked the live runs.
func (r *rig) confirm() {
	var names []byte
	for _, held := range r.Runs.live {
		names = append(names, held.name[:]...)
	}
	for _, v := range r.Set().Members() {
		if v.Key != r.cfg.Self {
			r.Runs.OnChecked(v.Key, names)
		}
	}
}

func (r *rig) checkRuns() {
	for job := r.Runs.NextCheck(false, true); job != nil; job = r.Runs.NextCheck(false, true) {
		job()()
	}
}

func (r *rig) lastPart() *wire.Message {
	r.checkRuns()
	due := Batch{Parent: r.state.Head().Tip, Time: r.Clock.Now(), Limit: r.cfg.Genesis.MaxBatch}
	return r.Streamer.LastPart(due, func() Planner { return Planner{} })()().ToAll
}

func (r *rig) takePart(t *testing.T, m *wire.Message) {
	t.Helper()
	_, job, err := r.Receiver.OnPart(proposer, m.AsPart())
	if err != nil || job == nil {
		t.Fatalf("the part was not taken: %v", err)
	}
	job()()
}

// follow drives a rig's drafting until a part is ready to execute, and passes what it sends to a peer.
func (r *rig) follow(answer func(Send)) Work {
	for range 100 {
		todo := r.Receiver.Draft(r.state.Head().Tip)
		if len(todo.Works) > 0 {
			todo.Works[0].PlaceStandIns()
			return todo.Works[0]
		}
		for _, job := range todo.Checks {
			job()()
		}
		for _, send := range todo.Pulls {
			answer(send)
		}
		r.checkRuns()
		r.Wait(10 * time.Millisecond)
	}
	return Work{}
}

// execute returns the payments of a part that enter a batch, and uses their nonces.
func (r *rig) execute(w Work) (entered []chain.Payment) {
	for _, s := range w.Servings {
		for ; s.Read < s.Len() && len(entered) < r.cfg.Genesis.MaxBatch; s.Read++ {
			if p := s.Payments[s.Read]; p.Nonce == r.nonces[p.From] && !p.ExpiredAt(w.Time) {
				r.nonces[p.From]++
				s.Entered++
				entered = append(entered, p)
			} else {
				s.Skipped = append(s.Skipped, s.Read)
			}
		}
	}
	return entered
}

// commit has the rig propose the next batch, with all its runs confirmed, and returns how many payments that took.
func (r *rig) commit() int {
	r.confirm()
	return r.commitUnconfirmed()
}

func (r *rig) commitUnconfirmed() int {
	r.lastPart()
	w := r.follow(nil)
	batch := r.nextBatch(len(r.execute(w)))
	w.Done(nil, &chain.Batch{Header: batch}, nil, 0)
	r.Streamer.Close()
	r.settle(batch)
	return int(batch.Count)
}

// commitEmpty is a hostile proposer's turn.
func (r *rig) commitEmpty() { r.settle(r.nextBatch(0)) }

func (r *rig) nextBatch(count int) chain.BatchHeader {
	tip := r.state.Head().Tip
	return chain.BatchHeader{Seq: tip.Seq + 1, Parent: tip.ID, Time: r.Clock.Now(), Count: uint32(count)}
}

// settle commits a batch, and lets a second pass.
func (r *rig) settle(batch chain.BatchHeader) {
	r.state.Store(batch)
	r.state.JumpTo(chain.Header{Height: r.state.Head().Height + 1, Tip: batch.Ref()})
	r.Receiver.Retain(func(chain.Position) bool { return false })
	if r.cfg.Pool.FollowHead(r.Clock.Now(), r.Clock.Now()) {
		r.cfg.Pool.Sweep()
	}
	r.Runs.Settle(batch.Ref())()()
	r.Wait(time.Second)
	r.Runs.Age()
}
