package client

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/node/httpapi"
	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/replica"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

// undialable has a port that is out of range, so a call to it fails without a socket.
const undialable = "127.0.0.1:99999"

const blockTime = 100 * time.Millisecond

// A world is four nodes with their real ledgers, histories, pools and handlers, and a real anchor's log. A script takes the
// place of consensus. It opens no socket, so it runs in a synctest bubble. The node "archive" never lags or prunes.
type world struct {
	*testing.T
	nodes map[string]*worldNode
	truth *historytest.Chain
	// ahead is how far the chain's clock is ahead of the wallets'.
	ahead atomic.Int64

	mu   sync.Mutex
	dice *rand.Rand
	// script is all that has happened to the chain.
	script []func(*worldNode)
	// waiting is what the validators may include, and seen is all that any node was sent.
	waiting, seen []chain.Payment
	// mostAtOnce is how many payments or transactions one block takes.
	mostAtOnce                      int
	stalled, unanchored, anchorDown bool
	calls                           []string
}

type worldNode struct {
	*historytest.Chain
	faults
	name    string
	api     httpapi.API
	pool    *pool.Pool
	contact *httpapi.Contact
	// played is how much of the script it has.
	played int
}

func newWorld(t *testing.T, seed uint64, changes ...func(*chain.Genesis)) *world {
	w := &world{T: t, nodes: map[string]*worldNode{}, dice: rand.New(rand.NewPCG(seed, 1)), mostAtOnce: 1000}
	for _, name := range []string{"a", "b", "c", "archive"} {
		w.nodes[name] = w.startNode(name, changes)
	}
	w.truth = w.nodes["archive"].Chain
	w.with(func() { w.commit(); w.anchorAll() })
	var ticking sync.WaitGroup
	t.Cleanup(ticking.Wait)
	ticking.Go(func() {
		for ; t.Context().Err() == nil; nodes.Pause(t.Context(), blockTime) {
			w.with(w.tick)
		}
	})
	return w
}

func (w *world) startNode(name string, changes []func(*chain.Genesis)) *worldNode {
	n := &worldNode{Chain: historytest.New(4, w.now(), changes...), name: name, contact: httpapi.NewContact()}
	must.Pass(w, n.History.Close())
	n.Clock = w.now
	n.Restart()
	n.Store.AllowReplays(1)
	n.pool = pool.New(n.ChainID, n.Store, pool.DefaultLimit(n.Genesis.MaxBatch), time.Second)
	n.api = httpapi.New(w.Context(), httpapi.Config{
		Genesis: n.Genesis, Name: name, Store: n.Store, History: n.History, Pool: n.pool, Contact: n.contact, Verifier: keys.Verifier{},
		Log: slog.New(slog.NewTextHandler(w.Output(), &slog.HandlerOptions{Level: slog.LevelError})), Now: w.now, Wake: func() {}, Accounts: n.OpenAccounts,
		OnLoop: func(_ context.Context, f func(httpapi.Replica)) error {
			w.with(func() { f(scriptedReplica{Chain: n.Chain}) })
			return nil
		},
	})
	w.Cleanup(func() { must.Pass(w, errors.Join(n.History.Close(), n.Store.Close())) })
	return n
}

// A scriptedReplica has what proofs need.
type scriptedReplica struct{ *historytest.Chain }

func (r scriptedReplica) AnchorLog() *anchor.Log { return r.Anchor.Log().Frozen() }
func (r scriptedReplica) Status() replica.Status { return replica.Status{Ready: true} }
func (r scriptedReplica) Validators() []replica.Voter {
	return []replica.Voter{{Key: r.Validator.Public(), Stake: r.Anchor.Log().SetAt(r.Head().SetCursor).At(0).Stake}}
}
func (scriptedReplica) Candidates() []replica.Candidate               { return nil }
func (scriptedReplica) EntriesBehind() uint64                         { return 0 }
func (scriptedReplica) FinalHeaders(chain.Height, int) []chain.Header { return nil }

func (r scriptedReplica) Certificate(height chain.Height) (func() (*chain.Certificate, error), bool) {
	if int(height) >= len(r.Blocks) {
		return nil, false
	}
	certificate := r.Blocks[height]
	return func() (*chain.Certificate, error) { return &certificate, nil }, true
}

func (w *world) with(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
}

func (w *world) clock() time.Time { return time.Now().Add(time.Duration(w.ahead.Load())) }
func (w *world) now() chain.Time  { return chain.TimeOf(w.clock()) }

// The methods from here to the anchor's need the lock.

func (w *world) happen(events ...func(*worldNode)) {
	w.script = append(w.script, events...)
	for _, n := range w.nodes {
		for ; n.played < len(w.script) && !n.lags; n.played++ {
			w.script[n.played](n)
			n.pool.FollowHead(w.now(), n.Now)
		}
	}
}

func (w *world) tick() {
	if w.happen(); w.stalled {
		return
	}
	if !w.unanchored {
		w.anchorAll()
	}
	w.waiting = slices.DeleteFunc(w.waiting, func(p chain.Payment) bool { return p.ExpiredAt(w.now()) })
	ready := slices.DeleteFunc(slices.Clone(w.waiting), func(p chain.Payment) bool {
		return p.Attached != nil && (w.truth.Store.JudgeHead(tx.Of(&p)) != "" || !tx.Of(&p).Timely(w.now()))
	})
	w.dice.Shuffle(len(ready), func(i, j int) { ready[i], ready[j] = ready[j], ready[i] })
	if ready = ready[:min(len(ready), w.mostAtOnce)]; len(ready) > 0 || w.now().Seconds() > w.truth.Now.Seconds() {
		w.commit(ready...)
	}
	w.waiting = slices.DeleteFunc(w.waiting, func(p chain.Payment) bool { return p.Attached == nil || w.truth.Store.JudgeHead(tx.Of(&p)).Closed() })
}

func (w *world) commit(payments ...chain.Payment) {
	at := max(w.now(), w.truth.Now)
	w.happen(func(n *worldNode) { n.Now = at; n.Commit(payments...) })
}

func (w *world) anchorAll() {
	if height := w.truth.Head().Height; height > w.truth.Final {
		w.happen(func(n *worldNode) { n.Finalize(height) })
	}
}

// An aftermath is what becomes of the batches that a reset discards.
type aftermath int

const (
	lost aftermath = iota
	carried
	replayed
)

func (w *world) reset(then aftermath) {
	w.happen(func(n *worldNode) { n.Reset() })
	orphans, at := w.truth.Orphans, max(w.now(), w.truth.Now)
	switch {
	case len(orphans) == 0 || then == lost:
	case then == carried:
		w.happen(func(n *worldNode) { n.Carry(len(orphans)) })
	default:
		first, last := orphans[0].Seq, orphans[len(orphans)-1]
		instalment := chain.Instalment{Fork: w.truth.Head().Fork, Tip: last.Ref(), From: first, First: first, Last: last.Seq, Allowance: ledger.LeastAllowance}
		w.happen(func(n *worldNode) {
			var owed []*ledger.Orphan
			for _, header := range orphans {
				owed = append(owed, ledger.ReadOrphan(n.ChainID, must.Get(n.Store.Batch(header.ID()))))
			}
			must.Do(n.Store.MoveTo(n.Head().Tip))
			n.CommitBuilt(must.Get(n.Store.BuildInstalment(n.Head().Tip, at, &instalment, owed, true)))
		})
	}
	w.commit()
	w.anchorAll()
}

func (w *world) prune() {
	height := w.truth.Final
	w.happen(func(n *worldNode) {
		if n.name != "archive" {
			n.Prune(height)
		}
	})
}

// leak hands the validators all that was ever sent, as any node or eavesdropper could.
func (w *world) leak() { w.waiting = slices.Clone(w.seen) }

// finalEntries returns those that have paid.
func (w *world) finalEntries() (entries []chain.Payment) {
	for _, header := range w.truth.Batches(chain.BatchRef{}, w.truth.Blocks[w.truth.Final].Header.Tip) {
		batch := must.Get(w.truth.Store.Batch(header.ID()))
		for i := range batch.Len() {
			if batch.Result(i) != chain.Failed {
				entries = append(entries, batch.Payment(i))
			}
		}
	}
	return entries
}

var errLost = errors.New("no answer")

// A worldAnchor answers a client from the anchor's log.
type worldAnchor struct{ *world }

func (worldAnchor) Close()    {}
func (worldAnchor) PassOver() {}

func (a worldAnchor) read(f func(*anchor.Log)) (err error) {
	a.with(func() {
		if err = errLost; !a.anchorDown {
			f(a.truth.Anchor.Log())
			err = nil
		}
	})
	return err
}

func (a worldAnchor) Status(context.Context) (s remote.Status, err error) {
	err = a.read(func(log *anchor.Log) {
		s = remote.Status{ChainID: log.ChainID(), Fork: log.Fork(), Checkpoint: remote.Checkpoint{Height: log.Checkpoint().Height}}
	})
	return s, err
}

func (a worldAnchor) FirstProof(_ context.Context, height chain.Height, seq uint64) (entry anchor.Entry, err error) {
	err = a.read(func(log *anchor.Log) {
		for _, e := range slices.Backward(log.Entries(0, int(log.Len()))) {
			if e.Proof != nil && e.Proof.Height >= height && e.Proof.Tip.Seq >= seq {
				entry = e
			}
		}
	})
	return entry, err
}

func (a worldAnchor) Terms(_ context.Context, q anchor.Question) (t *anchor.Terms, err error) {
	err = a.read(func(log *anchor.Log) {
		t = log.Terms(q.Cursor)
		t.Challenge, t.Since = q.Challenge, q.Since
		t.Signature = a.truth.Anchor.Key().Sign(t.Digest(log.ChainID()))
		t.ListValidators()
	})
	return t, err
}
