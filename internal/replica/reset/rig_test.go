package reset

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/alarm"
	table "harbor.example/kestrel/internal/replica/peers"
)

const (
	maxBatch = 4
	dawn     = chain.Time(1_000_000)
	// The checkpoint has read five registrations, and the fork block six.
	oldCursor, newCursor = 5, 6
)

func key(i byte) chain.Key { return chain.Key{i} }

func setOf(keys ...byte) *chain.Set {
	var members []chain.Validator
	for _, i := range keys {
		members = append(members, chain.Validator{Key: key(i), Stake: 10})
	}
	return chain.NewSet(members, len(members))
}

// A rig is node 11 of the new set 11 to 14, just after the fork block that replaced the old set 1 to 4.
type rig struct {
	*Machine
	t       *testing.T
	in      Input
	clock   alarm.Alarm
	base    chain.Header
	latest  chain.Time
	batches map[chain.Hash]Batch
	// openInEach is how many payments the pool keeps of a reserved batch.
	openInEach int
	// These gather the outputs.
	asks           []Ask
	feed, reserves []chain.Batch
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t, openInEach: 1, batches: map[chain.Hash]Batch{}}
	first := chain.BatchHeader{Seq: 7}
	r.batches[first.ID()] = Batch{Header: first, Stored: true, Published: true}
	r.base = chain.Header{Height: 10, Cursor: oldCursor, SetCursor: oldCursor, Tip: first.Ref()}
	r.clock.Set(dawn)
	r.Machine = New(Config{Self: key(11), MaxBatch: maxBatch, IdlePace: func() time.Duration { return time.Second }, Anchor: r, Batches: r, Peers: table.New(key(11), &r.clock, 1), Latest: func() chain.Time { return r.latest }}, 1, dawn)
	r.in = Input{Now: dawn, Published: true, Level: true, Peers: 4}
	r.in.Head, _ = r.ForkBlock(1)
	r.Committed(r.in.Head, dawn)
	r.step()
	return r
}

func (r *rig) Base(chain.Fork) chain.Header { return r.base }
func (r *rig) Registrations() uint64        { return newCursor }

func (r *rig) Time() chain.Time { return r.in.Now }

func (r *rig) Opening(chain.Fork) anchor.Opening { return anchor.Opening{Time: dawn} }

func (r *rig) ForkBlock(f chain.Fork) (chain.Header, bool) {
	if f == 0 {
		return chain.Header{}, false
	}
	return chain.Header{Fork: f, Height: 11, Cursor: newCursor, SetCursor: newCursor, Tip: r.base.Tip, Carrying: true}, true
}

func (r *rig) SetAt(cursor uint64) *chain.Set {
	if cursor == newCursor {
		return setOf(11, 12, 13, 14)
	}
	return setOf(1, 2, 3, 4)
}

func (r *rig) Find(id chain.Hash) (Batch, bool) { b, ok := r.batches[id]; return b, ok }
func (r *rig) Holds(ref chain.BatchRef) bool    { return r.batches[ref.ID].Stored }

func (r *rig) Between(ancestor, tip chain.BatchRef) (path []chain.BatchRef, lacks chain.BatchRef) {
	if tip.Seq <= ancestor.Seq {
		return nil, chain.BatchRef{}
	}
	b, known := r.batches[tip.ID]
	if !known {
		return nil, tip
	}
	if b.Header.ParentRef() != ancestor {
		if path, lacks = r.Between(ancestor, b.Header.ParentRef()); path == nil {
			return nil, lacks
		}
	}
	return append(path, tip), chain.BatchRef{}
}

// run makes full orphans on the checkpoint, and the last one's commit. Runs with different times part at once.
func (r *rig) run(length int, at chain.Time) ([]chain.BatchHeader, *chain.Certificate) {
	return r.runWith(length, maxBatch, at)
}

func (r *rig) runWith(length int, count uint32, at chain.Time) ([]chain.BatchHeader, *chain.Certificate) {
	var headers []chain.BatchHeader
	tip := r.base.Tip
	for range length {
		header := chain.BatchHeader{Parent: tip.ID, Seq: tip.Seq + 1, Time: at, Count: count}
		headers, tip = append(headers, header), header.Ref()
	}
	block := chain.Header{Height: r.base.Height + chain.Height(length), Cursor: oldCursor, SetCursor: oldCursor, Tip: tip}
	return headers, &chain.Certificate{Header: block, Step: chain.Precommit, Signatures: make([]chain.Signature, 3)}
}

func (r *rig) learn(headers []chain.BatchHeader, stored bool) {
	for _, header := range headers {
		r.batches[header.ID()] = Batch{Header: header, Stored: stored}
	}
	r.Changed(r.in.Head)
}

func (r *rig) step() Output {
	r.clock.Set(r.in.Now)
	for _, p := range r.peers.list {
		r.cfg.Peers.Up(p.key, false)
	}
	out := r.Step(r.in)
	for _, ask := range r.cfg.Peers.TakeAsks() {
		r.asks = append(r.asks, Ask(ask))
	}
	r.asks, r.feed = append(r.asks, out.Asks...), append(r.feed, out.Feed...)
	if len(out.Reserve) > 0 {
		r.reserves = append(r.reserves, out.Reserve...)
		open := len(out.Reserve) * r.openInEach
		r.in.Early += open
		r.Fed(open)
	}
	return out
}

func (r *rig) wait(d time.Duration) Output {
	r.in.Now = r.in.Now.Add(d)
	return r.step()
}

// idle commits blocks that leave the tip alone, a second apart.
func (r *rig) idle(blocks int) {
	for range blocks {
		r.wait(time.Second)
		r.commit(r.in.Head.Tip)
	}
}

func (r *rig) commit(tip chain.BatchRef) {
	r.in.Head.Height++
	r.in.Head.Tip = tip
	r.Committed(r.in.Head, r.in.Now)
	r.step()
}

func (r *rig) report(from byte, report wire.Report) Output {
	report.Fork = 1
	if err := r.OnReport(key(from), &report, r.in.Now); err != nil {
		r.t.Fatal(err)
	}
	return r.step()
}

func claim(cert *chain.Certificate) []chain.Certificate {
	return []chain.Certificate{{Header: cert.Header, Round: cert.Round, Step: cert.Step}}
}

// asked takes the requests of one kind that have gathered.
func (r *rig) asked(kind wire.Kind) []Ask {
	asks := slices.DeleteFunc(r.asks, func(a Ask) bool { return a.Want.Kind != kind })
	r.asks = nil
	return asks
}

func (r *rig) expectFresh(want Verdict, when string) {
	r.t.Helper()
	if got := r.JudgeCarry(chain.Header{Tip: chain.BatchRef{ID: chain.Hash{9}, Seq: r.in.Head.Tip.Seq + 1}}); got != want {
		r.t.Fatalf("%s, the verdict on a fresh batch is %d, want %d", when, got, want)
	}
}

// Fed ends a reading whose open payments will all pay.
func (r *rig) Fed(open int) { r.Machine.Fed(open, open) }
