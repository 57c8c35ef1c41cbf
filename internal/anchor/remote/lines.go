package remote

import (
	"context"
	"slices"
	"sync"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/statement"
)

const (
	// postsAtOnce covers a long round trip at ten blocks a second. More would pile up behind a frozen leader, and then fall on the next.
	postsAtOnce = 3
	// sourcePatience is how long the member that sends the entries may be silent before another is asked.
	sourcePatience = 2 * BeatEvery
	// nearerBy keeps two members that are about as near from taking turns at that.
	nearerBy = 5 * time.Millisecond
)

// LinesConfig is all that Lines may touch. Its functions are called from several goroutines, and must not wait.
type LinesConfig struct {
	ChainID chain.Hash
	Key     statement.Signer
	// Wanted reports that the node is a validator, of a chain whose members take lines.
	Wanted func() bool
	// Entries takes what a member has sent. That member may be of a group that was replaced, so it counts only as a peer.
	Entries func([]anchor.Entry)
	// NewLeader follows each election. Any proof that is not logged yet must be sent again.
	NewLeader func()
}

// Lines are a node's, one to each member. They take its acknowledgements to the leader, and bring entries from the nearest member.
type Lines struct {
	cfg    LinesConfig
	client *Client
	// unsigned and unposted each hold only the newest holding, which covers those before it.
	unsigned, unposted chan Holding

	mu  sync.Mutex
	all []*line
	// newest is the last holding that was signed.
	newest *Holding
	// source sends the entries, and reign is that of the last leader.
	source *line
	reign  Reign
}

// Lines returns some that do nothing until they are run. A client has one set at most.
func (c *Client) Lines(cfg LinesConfig) *Lines {
	l := &Lines{cfg: cfg, client: c, unsigned: make(chan Holding, 1), unposted: make(chan Holding, 1)}
	for _, m := range c.members.all {
		l.all = append(l.all, &line{Lines: l, member: m, woken: make(chan struct{}, 1)})
	}
	return l
}

// Run returns once ctx has ended.
func (l *Lines) Run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for _, line := range l.all {
		workers.Go(func() { line.keepOpen(ctx) })
	}
	for range postsAtOnce {
		workers.Go(func() { serve(ctx, l.unposted, func(h Holding) { l.post(ctx, h) }) })
	}
	serve(ctx, l.unsigned, l.sign)
}

// Acknowledge never waits, and is for one goroutine. It may lose the holding, and then the next poll says it again.
func (l *Lines) Acknowledge(held Holding) { replace(l.unsigned, held) }

func replace(newest chan Holding, held Holding) {
	select {
	case <-newest:
	default:
	}
	newest <- held
}

func serve(ctx context.Context, newest <-chan Holding, handle func(Holding)) {
	for {
		select {
		case <-ctx.Done():
			return
		case held := <-newest:
			handle(held)
		}
	}
}

// sign keeps a holding back while the members that are in reach know no leader. The next gets it once it says that it leads.
func (l *Lines) sign(held Holding) {
	signed, err := held.SignedThrough(l.cfg.ChainID, l.cfg.Key)
	if err != nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.newest = &signed
	for _, line := range l.all {
		if line.told.Leads {
			line.wake()
		}
	}
	if l.client.members.leader.Load() == nil && !l.client.members.electing.Load() {
		replace(l.unposted, signed)
	}
}

func (l *Lines) post(ctx context.Context, signed Holding) {
	ctx, cancel := context.WithTimeout(ctx, PollWait)
	defer cancel()
	_ = l.client.Acknowledge(ctx, signed)
}

// review must hold the lock. It follows each frame, and the end of each line.
func (l *Lines) review() {
	var leader, nearest *line
	var reign Reign
	live := slices.DeleteFunc(slices.Clone(l.all), func(line *line) bool { return !line.told.Signs || time.Since(line.toldAt) >= sourcePatience })
	for _, line := range live {
		if line.told.Led && line.told.Reign.follows(reign) {
			reign = line.told.Reign
		}
	}
	for _, line := range live {
		if !line.told.Led || line.told.Reign != reign {
			continue
		}
		if line.told.Leads {
			leader = line
		}
		if nearest == nil || line.distance() < nearest.distance() {
			nearest = line
		}
	}
	l.takeEntriesFrom(nearest)
	g := l.client.members
	if g.electing.Store(len(live) > 0 && nearest == nil); leader == nil {
		g.leader.Store(nil)
	} else if g.leader.Swap(leader.member) != leader.member || l.reign != reign {
		l.reign = reign
		g.follow(leader.member)
		leader.wake()
		l.cfg.NewLeader()
	}
}

func (l *Lines) takeEntriesFrom(nearest *line) {
	for _, line := range l.all {
		if (line == l.source) != (line == nearest) {
			line.wake()
		}
	}
	l.source = nearest
	l.client.members.sendsEntries.Store(nearest != nil)
}
