package main

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/base/statement"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/replica/prover"
)

// commitsApart is how much later than the first a validator may save a commit.
const commitsApart = 30 * time.Millisecond

// A set is the callers, and the blocks that they are taken to commit.
type set struct {
	id      chain.Hash
	callers []*caller
	keys    []chain.Key

	mu     sync.Mutex
	blocks []block
	// heard is the highest block that any caller at a site knows to be final. Real nodes pass that on.
	heard [len(trips)]int
}

type block struct {
	chain.Certificate
	committed time.Time
	// final is when the last site heard so.
	final time.Time
}

func startSet(ctx context.Context, c *anchortest.Chain) *set {
	s := &set{id: c.ID}
	for i := range *count {
		s.keys = append(s.keys, c.Key(i).Public())
	}
	for i := range *count {
		var urls []string
		for m := range members {
			urls = append(urls, "http://"+door(siteOf(i), m).String())
		}
		v := &caller{set: s, site: siteOf(i), key: c.Key(i), held: remote.Holding{Hash: c.ID}}
		v.anchor = remote.NewClient(strings.Join(urls, ","), v.key.Public())
		s.callers = append(s.callers, v)
		v.start(ctx)
	}
	for s.callers[0].holding().Len == 0 {
		time.Sleep(*interval)
	}
	go s.commit(ctx, c)
	return s
}

func (s *set) commit(ctx context.Context, c *anchortest.Chain) {
	log := anchor.NewLog(c.Genesis)
	for head, due := c.Genesis.Header(), time.Now(); wait.For(ctx, time.Until(due)) == nil; due = due.Add(*interval) {
		head = log.Child(head, 0)
		cert := c.Certify(head, log.SetAt(0), *count*2/3+1)
		s.mu.Lock()
		s.blocks = append(s.blocks, block{Certificate: cert, committed: time.Now()})
		s.mu.Unlock()
		for _, v := range s.callers {
			time.AfterFunc(rand.N(commitsApart), func() { v.committed(ctx, cert.Header.Height) })
		}
	}
}

func (s *set) rota(turn uint64) (keys chain.Rota) {
	for dice := rand.New(rand.NewPCG(turn, 0)); len(keys) < 8; {
		keys = append(keys, s.keys[dice.IntN(len(s.keys))])
	}
	return keys
}

func (s *set) run(after, through chain.Height) (run []chain.Certificate) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, b := range s.blocks[after:through] {
		run = append(run, b.Certificate)
	}
	return run
}

func (s *set) hear(site int, final chain.Height) {
	s.mu.Lock()
	defer s.mu.Unlock()
	was := s.heardByAll()
	s.heard[site] = max(s.heard[site], int(final))
	for i := was; i < s.heardByAll(); i++ {
		s.blocks[i].final = time.Now()
	}
}

// heardByAll leaves out a site that may be cut off.
func (s *set) heardByAll() int {
	heard := slices.Sorted(slices.Values(s.heard[:]))
	if *fault == "cut" {
		return heard[1]
	}
	return heard[0]
}

func (s *set) waitsSince(began time.Time) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	var waits []time.Duration
	for _, b := range s.blocks {
		if b.final.IsZero() {
			b.final = time.Now()
		}
		if b.committed.After(began) || b.final.After(began) {
			waits = append(waits, b.final.Sub(b.committed).Round(time.Millisecond))
		}
	}
	slices.Sort(waits)
	return fmt.Sprintf("from commit to final at every site: typical %s, p90 %s, worst %s", waits[len(waits)/2], waits[len(waits)*9/10], waits[len(waits)-1])
}

// A caller makes a validator's calls, and believes all that it is told.
type caller struct {
	*set
	site   int
	key    chain.Signer
	anchor *remote.Client
	lines  *remote.Lines

	state            sync.Mutex
	held             remote.Holding
	head, checkpoint chain.Height
	turns            prover.Prover
}

func (v *caller) holding() remote.Holding {
	v.state.Lock()
	defer v.state.Unlock()
	return v.held
}

func (v *caller) start(ctx context.Context) {
	v.lines = v.anchor.Lines(remote.LinesConfig{
		ChainID: v.id, Key: statement.Local(v.key), Wanted: func() bool { return *lines && release.Protocol(*protocol) >= release.Lines },
		Entries: func(entries []anchor.Entry) { v.take(remote.Page{Entries: entries}) },
		NewLeader: func() {
			go func() {
				v.state.Lock()
				defer v.state.Unlock()
				v.turns.Forget()
				v.prove(ctx)
			}()
		},
	})
	go v.lines.Run(ctx)
	go func() {
		for ctx.Err() == nil {
			page, err := v.anchor.Follow(ctx, v.holding().SignedBy(v.id, v.key), math.MaxUint64)
			if v.take(page); err != nil {
				_ = wait.For(ctx, wait.Jitter(time.Second))
			}
		}
	}()
}

func (v *caller) take(page remote.Page) {
	v.state.Lock()
	defer v.state.Unlock()
	if page.Roll != nil {
		v.held.Roll = *page.Roll
	}
	for _, e := range page.Entries {
		if e.Index == v.held.Len {
			v.held.Len, v.held.Saved, v.held.Hash = e.Index+1, e.Index+1, e.Hash(v.id)
		}
		if e.Proof != nil && e.Proof.Height > v.checkpoint {
			v.checkpoint = e.Proof.Height
			v.hear(v.site, v.checkpoint)
		}
	}
	if page.Notice != nil {
		v.held.Noted = page.Notice.Block.Height
	}
}

func (v *caller) committed(ctx context.Context, height chain.Height) {
	v.state.Lock()
	defer v.state.Unlock()
	if v.head = max(v.head, height); release.Protocol(*protocol) >= release.KeptCommits {
		v.held.Kept = v.head
		v.lines.Acknowledge(v.held)
	}
	v.prove(ctx)
}

// prove must hold the lock. It takes turns as a node does.
func (v *caller) prove(ctx context.Context) {
	now := func() chain.Time { return chain.TimeOf(time.Now()) }
	blocks, _ := v.turns.Step(&prover.View{
		Now: now(), Self: v.key.Public(), Head: v.head, Checkpoint: v.checkpoint, PerSecond: int(time.Second / *interval),
		Rota: v.rota, Present: func(chain.Key) bool { return true }, Cedes: func(chain.Key) bool { return false },
	})
	if blocks.Limit == 0 {
		return
	}
	run, sent := v.run(blocks.From-1, min(v.head, blocks.From-1+chain.Height(blocks.Limit))), now()
	go func() {
		call, cancel := context.WithTimeout(ctx, prover.Timeout)
		defer cancel()
		err := v.anchor.ProveAs(call, v.id, statement.Local(v.key), run)
		v.state.Lock()
		defer v.state.Unlock()
		v.turns.Answered(blocks, len(run), now(), now().Sub(sent), err == nil)
		v.prove(ctx)
	}()
}
