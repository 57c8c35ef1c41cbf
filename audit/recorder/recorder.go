// Package recorder plays the clients of a running cluster, follows the anchor
// and the mesh, and writes down what it is told. It injects no faults.
package recorder

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"harbor.example/audit/guest"
	"harbor.example/audit/record"
	"harbor.example/audit/spec"
	"harbor.example/audit/testnet"
)

// Recorder fills a record while it runs.
type Recorder struct {
	Net     *testnet.Net
	Chain   spec.Hash
	wallets []spec.Secret
	tasks   sync.WaitGroup
	stop    context.CancelFunc

	surges chan func() // each says that its surge is over

	busyWorkers atomic.Int64
	lastHeard   atomic.Int64 // the member of the anchor that served the log last

	mu       sync.Mutex
	record   record.Record
	log      *spec.Log
	logEnded record.Time // when the anchor last had no more entries
	members  []memberView
	polls    []record.Poll     // each node's latest
	entries  map[spec.Hash]int // how many of the log's each key last said that it holds
	heard    map[any]bool      // votes, headers and certificates that the record has
	batches  map[spec.Hash]bool
	liars    map[int]record.Time // since when
	till     till
	turners  []turner
	// controllers has all who have signed for an account besides the wallets.
	controllers []warrantor
}

// Start checks that the anchor runs the expected chain, and begins to watch.
func Start(ctx context.Context, net *testnet.Net, seed uint64, liars []int) (*Recorder, error) {
	r := &Recorder{
		Net: net, Chain: net.Genesis.ChainID(), log: spec.NewLog(&net.Genesis), surges: make(chan func(), 1),
		members: make([]memberView, len(net.Anchors)),
		polls:   make([]record.Poll, len(net.Nodes)), entries: map[spec.Hash]int{}, heard: map[any]bool{}, batches: map[spec.Hash]bool{}, liars: map[int]record.Time{},
		record: record.Record{
			Version: record.Version, Seed: seed, Genesis: net.Genesis, Start: record.Now(),
			Wallets: net.Wallets, Opening: &spec.Ledger{Accounts: map[spec.Hash]spec.Account{}},
		},
	}
	for _, node := range liars {
		if node < 0 || node >= len(net.Nodes) {
			return nil, fmt.Errorf("there is no node %d to be a liar", node)
		}
		r.Distrust(node)
	}
	if net.Wallets < minWallets {
		return nil, fmt.Errorf("the audit needs %d wallets, and the chain has %d", minWallets, net.Wallets)
	}
	for i := range min(net.Wallets, maxWallets) {
		wallet := spec.Wallet(net.Family, i)
		r.wallets = append(r.wallets, wallet)
		r.record.Opening.Credit(wallet.Key(), net.Balance)
	}
	r.record.Opening.Credit(net.Genesis.FeeAccount, 0)
	if err := r.confirmChain(ctx); err != nil {
		return nil, err
	}
	listener, err := guest.New(r.Chain)
	if err != nil {
		return nil, err
	}
	ctx, r.stop = context.WithCancel(ctx)
	for member := range net.Anchors {
		r.every(ctx, 25*time.Millisecond, func() { r.readLog(ctx, member) })
		r.every(ctx, 250*time.Millisecond, func() { r.probeMember(ctx, member) })
	}
	for i, node := range net.Nodes {
		r.record.Nodes = append(r.record.Nodes, node.Key)
		r.every(ctx, 250*time.Millisecond, func() { r.poll(ctx, i) })
		r.every(ctx, 200*time.Millisecond, r.eventFollower(ctx, i))
		r.every(ctx, 50*time.Millisecond, r.meshListener(ctx, listener, i))
	}
	histories := &r.record.Histories
	*histories = [2]record.History{{Address: r.clerks()[1].Key(), Sent: true}, {Address: spec.ExitOf(claimantAt(0))}}
	for _, p := range []*pager{r.accountPager(), r.watchlistPager(), r.historyPager(&histories[0]), r.historyPager(&histories[1]), r.postingsPager()} {
		r.turners = append(r.turners, func(ctx context.Context, node int) bool { return r.turnPage(ctx, p, node) })
	}
	if net.Wallets <= maxWallets {
		r.turners = append(r.turners, r.feedReader())
	}
	for i, turn := range r.turners {
		paging := r.Random(5 + 3000*uint64(i))
		r.every(ctx, 100*time.Millisecond, func() { turn(ctx, r.anyNode(paging)) })
	}
	return r, nil
}

func (r *Recorder) confirmChain(ctx context.Context) error {
	var status struct {
		ChainID spec.Hash `json:"chain_id"`
	}
	var err error
	if !Await(ctx, 30*time.Second, func() bool {
		err = r.CallAnchor(ctx, "GET", "/v1/status", nil, &status)
		return err == nil
	}) {
		return fmt.Errorf("the anchor does not answer: %w", err)
	}
	if status.ChainID != r.Chain {
		return fmt.Errorf("the anchor runs chain %v, but the genesis file is of %v", status.ChainID, r.Chain)
	}
	return nil
}

// Stop ends the watching and hands over the record.
func (r *Recorder) Stop() *record.Record {
	end := record.Now()
	r.stop()
	r.tasks.Wait()
	// Read the log last, so that it covers everything that a node has said.
	for member := range r.members {
		r.readLog(context.Background(), member)
		r.endAbsence(member)
	}
	r.record.End = end
	for node, from := range r.liars {
		r.Fault(record.Lying, node, from)
	}
	return &r.record
}

// Terms is the anchor's state as last read.
func (r *Recorder) Terms() spec.Terms {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.log.Terms
}

// Stakes gives each key's stake after all registrations read so far.
func (r *Recorder) Stakes() map[spec.Hash]uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.log.Stakes(r.log.Posted)
}

// Removed says whether the key may never register again.
func (r *Recorder) Removed(key spec.Hash) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.log.Removed[key]
}

// HoldsLog says whether a node has read as much of the anchor's log as the audit has.
func (r *Recorder) HoldsLog(key spec.Hash) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.entries[key] >= len(r.record.Log)
}

// LastPoll is what the node last said of itself.
func (r *Recorder) LastPoll(node int) record.Poll {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.polls[node]
}

// Say prints a line of progress, with the time that the checker's findings use.
func (r *Recorder) Say(format string, args ...any) {
	fmt.Printf("%6.1fs  %s\n", float64(record.Now()-r.record.Start)/1000, fmt.Sprintf(format, args...))
}

// Fault records an outage that has just ended.
func (r *Recorder) Fault(kind string, node int, from record.Time) {
	add(r, &r.record.Faults, record.Fault{Kind: kind, Node: node, From: from, To: record.Now()})
}

// Note lets a drill write down what only it knows.
func (r *Recorder) Note(write func(*record.Record)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	write(&r.record)
}

// Attempted records what the anchor made of a call.
func (r *Recorder) Attempted(attempt record.Attempt) { add(r, &r.record.Attempts, attempt) }

// Surprise records something that no document allows.
func (r *Recorder) Surprise(format string, args ...any) {
	add(r, &r.record.Surprises, fmt.Sprintf(format, args...))
}

func add[T any](r *Recorder, list *[]T, items ...T) {
	r.mu.Lock()
	defer r.mu.Unlock()
	*list = append(*list, items...)
}

// Random gives each part of the audit its own stream from the one seed.
func (r *Recorder) Random(part uint64) *rand.Rand { return rand.New(rand.NewPCG(r.record.Seed, part)) }

func (r *Recorder) every(ctx context.Context, pause time.Duration, task func()) {
	r.tasks.Go(func() {
		for task(); Sleep(ctx, pause); {
			task()
		}
	})
}

// Sleep waits, and says whether ctx is still live.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

// Await says whether done became true within the limit.
func Await(ctx context.Context, limit time.Duration, done func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for !done() {
		if !Sleep(ctx, 50*time.Millisecond) {
			return false
		}
	}
	return true
}
