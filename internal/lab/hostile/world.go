package main

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/lab/coalition"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/jobs"
	"harbor.example/kestrel/keys"
)

// A world carries out a coalition's moves over its members' real links. It implements coalition.World.
type world struct {
	// mu is held for every call into the coalition, and so in every call back.
	mu        sync.Mutex
	coalition *coalition.Coalition
	members   map[chain.Key]*member
	// log has no lag, whatever the members' nodes see.
	log *anchor.Log
	// head is the newest block that a member's node has committed.
	head chain.Header
	// span holds the newest blocks, which the turns depend on.
	span     [anchor.DrawSpan]chain.Header
	statuses map[chain.Key]*wire.Status
	played   map[string]bool
}

func newWorld(g *chain.Genesis, seed uint64) *world {
	w := &world{members: map[chain.Key]*member{}, log: anchor.NewLog(g), statuses: map[chain.Key]*wire.Status{}, played: map[string]bool{}}
	w.coalition = coalition.New(w, g.ChainID(), rand.New(rand.NewPCG(seed, 0)))
	return w
}

func (w *world) enlist(key chain.Signer) *member {
	m := &member{world: w, key: key.Public()}
	w.members[m.key] = m
	w.coalition.Enlist(key)
	return m
}

func (w *world) followAnchor(ctx context.Context, url string) error {
	client := remote.NewClient(url, chain.Key{})
	defer client.Close()
	for ctx.Err() == nil {
		entries, err := client.Entries(ctx, w.log.Len())
		if err != nil {
			_ = wait.For(ctx, 100*time.Millisecond) // the loop sees ctx end
			continue
		}
		w.mu.Lock()
		_, err = w.log.Extend(keys.Verifier{}, entries)
		w.mu.Unlock()
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *world) hear(member, from chain.Key, m *wire.Message) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.members[from] != nil {
		return
	}
	if m.Status != nil {
		w.statuses[from] = m.Status
	}
	w.coalition.Observe(from, m)
	w.coalition.Overhear(member, from, m)
}

func (w *world) censor(from *member, to chain.Key, m *wire.Message) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.members[to] != nil {
		w.Send(from.key, to, m)
	} else {
		w.coalition.Censor(from.key, to, m)
	}
}

// decide shows the coalition the statuses again, since it could not play the next height before it knew this block.
func (w *world) decide(block chain.Header) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if block.Fork < w.head.Fork || (block.Fork == w.head.Fork && block.Height <= w.head.Height) {
		return
	}
	w.head, w.span[block.Height%anchor.DrawSpan] = block, block
	for key, status := range w.statuses {
		if status.Fork == block.Fork && status.Height == block.Height {
			w.coalition.Observe(key, &wire.Message{Status: status})
		}
	}
}

func (w *world) Now() chain.Time { return chain.Time(time.Now().UnixMilli()) }

func (w *world) After(d time.Duration, move func()) {
	time.AfterFunc(d, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		move()
	})
}

func (w *world) Send(from, to chain.Key, m *wire.Message) {
	if env := w.members[from].Env; env != nil {
		env.Send(to, m)
	}
}

func (w *world) Contest(fork chain.Fork, height chain.Height) (coalition.Contest, bool) {
	parent := w.head
	if parent.Fork != fork || parent.Height+1 != height || fork > w.log.Fork() || parent.Cursor > w.log.Registrations() {
		return coalition.Contest{}, false
	}
	rota, _ := w.log.Turns(parent, height, func(at chain.Height) (chain.Header, bool) {
		block := w.span[at%anchor.DrawSpan]
		return block, block.Fork == fork && block.Height == at
	})
	return coalition.Contest{Set: w.log.SetAt(parent.Cursor), Rota: rota, Idle: w.log.Child(parent, parent.Cursor)}, true
}

// Redraw never registers, since that would move the deadlines that a scenario is timed by.
func (w *world) Redraw(chain.Key, chain.Header) (chain.Header, chain.Rota, bool) {
	return chain.Header{}, nil, false
}

// Batch holds one client's payment, if a member has any, so that there is data to withhold.
func (w *world) Batch(tip chain.BatchRef) (batch *chain.Batch) {
	for _, m := range w.members {
		if m.Env == nil || (batch != nil && batch.Len() > 0) {
			continue
		}
		built := make(chan *chain.Batch)
		m.Run(jobs.Ledger, func() func() {
			waiting, _ := m.node.Pool.Offers(0, pool.ToProposers, 1)
			own, _ := m.node.Store.Build(tip, w.Now(), waiting, 1) // nil if the node lacks the tip
			built <- own
			return nil
		})
		if own := <-built; own != nil {
			batch = own
		}
	}
	return batch
}

func (w *world) Played(tactic string) {
	if !w.played[tactic] {
		w.played[tactic] = true
		slog.Info("first use of a tactic", "tactic", tactic)
	}
}
