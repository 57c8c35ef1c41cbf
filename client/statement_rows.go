package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
)

var (
	errLeftOut      = errors.New("the only node that keeps the span has left a payment out of its list")
	errStillReading = errors.New("its list is still being read")
)

// A gathering joins several nodes' lists of an account's final payments and postings, back to a time.
// Each row is proven, so no node can add one, and one that any node lists can't be hidden by another.
type gathering struct {
	*Client
	address chain.Key
	// block is the newest that counts, and since the oldest time.
	block  chain.Header
	since  chain.Time
	proved *provedRows
	rows   map[chain.Hash]Outcome
	lists  map[string]*list
}

// A list is how far one node has been read.
type list struct {
	cursor string
	// Its postings are read after its payments.
	atPostings, ended bool
	// limit is that of the next page. It grows while pages arrive, so a short span or a slow link costs little.
	limit int
	// short says why the node does not reach back far enough, if it does not.
	short error
}

// gather returns the rows, newest first. whole reports whether they leave no room for older ones.
// They must come from Config.Witnesses nodes that keep them all, or else from every node that answers.
// A list that only one node can give is checked against the batches, unless the rows are whole.
func (g *gathering) gather(ctx context.Context, whole func([]Outcome) bool) (rows []Outcome, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	j := joining{gathering: g, next: g.readAhead(ctx), whole: whole}
	err = nodes.Retry(ctx, func() error {
		// One whole list is enough once the rest have failed for a while, since the batches can then prove it.
		if err := g.nodes.Sweep(ctx, j.hear); err != nil && (j.reaching != 1 || time.Since(j.progressed) < g.nodes.Absence()) {
			return fmt.Errorf("too few nodes have listed the payments, and one alone could leave some out:\n%w", err)
		}
		return nil
	})
	rows = j.newestFirst
	if err != nil || j.reaching != 1 || j.nothingOlder || g.trustsOne {
		return rows, errors.Join(err, j.short)
	}
	if err = g.checkBatches(ctx); err != nil && !errors.Is(err, errLeftOut) {
		err = fmt.Errorf("only one node keeps the span, so its list is checked against every batch since; "+
			"allow more time, name a second node that keeps it, or believe that one by setting the witnesses to 1: %w", nodes.Plain(err))
	}
	return rows, err
}

// A joining is how far gather has come.
type joining struct {
	*gathering
	next  func(node string) error
	whole func([]Outcome) bool

	newestFirst  []Outcome
	nothingOlder bool
	progressed   time.Time
	// reaching counts the nodes whose lists go back far enough. If none does, short says why.
	reaching int
	short    error
}

// hear reads a node's list, and returns nil once enough have ended.
func (j *joining) hear(node string) error {
	hadEnded := j.lists[node] != nil && j.lists[node].ended
	err := j.next(node)
	if !hadEnded && (err == nil || errors.Is(err, errStillReading)) {
		j.progressed = time.Now()
	}
	if err != nil {
		return nodes.Plain(err)
	}
	if j.newestFirst == nil || len(j.newestFirst) < len(j.rows) { // a second witness mostly adds none
		j.newestFirst = slices.AppendSeq(make([]Outcome, 0, len(j.rows)), maps.Values(j.rows))
		slices.SortFunc(j.newestFirst, func(a, b Outcome) int { return b.place.Compare(a.place) })
		j.nothingOlder = j.whole(j.newestFirst)
	}
	ended := 0
	var reaching []string
	for node, l := range j.lists {
		if l.ended {
			ended++
		}
		if l.ended && (l.short == nil || j.nothingOlder) {
			reaching = append(reaching, node)
		}
	}
	j.reaching = j.nodes.Count(reaching)
	if j.reaching < j.nodes.Witnesses && ended < len(j.nodes.URLs) {
		return errors.New("it has given its list")
	} else if j.reaching == 0 {
		j.short = j.lists[node].short
	}
	return nil
}

// readAhead begins the first stay at all the witnesses at once. It returns read, but for that it waits for such a stay and takes its rows.
func (g *gathering) readAhead(ctx context.Context) func(node string) error {
	type stay struct {
		gathering
		ended chan error
	}
	stays := map[string]*stay{}
	for _, node := range g.nodes.InTurn()[:g.nodes.Witnesses] {
		s := &stay{*g, make(chan error, 1)}
		stays[node], s.rows, s.lists = s, map[chain.Hash]Outcome{}, map[string]*list{}
		go func() { s.ended <- s.read(ctx, node) }()
	}
	return func(node string) error {
		s := stays[node]
		if s == nil {
			return g.read(ctx, node)
		}
		delete(stays, node)
		err := <-s.ended
		maps.Copy(g.rows, s.rows)
		maps.Copy(g.lists, s.lists)
		return err
	}
}

// read goes on with a node's list, for one stay.
func (g *gathering) read(ctx context.Context, node string) error {
	if g.lists[node] == nil {
		g.lists[node] = new(list)
	}
	for l, end := g.lists[node], time.Now().Add(g.nodes.LongestStay(ctx)); !l.ended; {
		if time.Now().After(end) {
			return errStillReading
		}
		q := Query{Account: g.address, FinalOnly: true, NewestFirst: true, Cursor: l.cursor, Limit: max(l.limit, firstPage), postings: l.atPostings}
		l.limit = 0
		page, err := g.historyAt(ctx, node, q, nodes.Floor{Final: g.block.Height}, g.proved)
		if nodes.HasCode(err, api.CodeGone) {
			l.cursor = "" // it pruned the rest meanwhile, and will say where it starts now
		}
		if err != nil {
			return err
		}
		l.limit = min(2*q.Limit, largestPage)
		for _, outcome := range page.Outcomes {
			if outcome.Receipt.Time < g.since {
				l.ended = true
			} else if outcome.place.Seq <= g.block.Tip.Seq {
				g.rows[outcome.Receipt.ID] = outcome
			}
		}
		if l.cursor = page.Next; !l.ended && !page.More {
			short, err := g.shortfall(ctx, node, page.FromHeight)
			if err != nil {
				l.cursor = q.Cursor
				return err
			}
			l.ended, l.short = true, cmp.Or(short, l.short)
		}
		if l.ended && !l.atPostings {
			*l = list{atPostings: true, short: l.short}
		}
	}
	return nil
}

// shortfall says whether payments since the time could be in the blocks before a node's first.
func (g *gathering) shortfall(ctx context.Context, node string, first chain.Height) (short, err error) {
	if first <= 1 {
		return nil, nil
	}
	dated := g.since // a node with no block yet has nothing earlier
	if first <= g.block.Height {
		dated, err = g.timeFrom(ctx, node, first)
	}
	if dated >= g.since {
		short = fmt.Errorf("the nodes that answered keep no payments from before block %d, of %s; start after that, or name a node that keeps more",
			first, dateText(dated))
	}
	return short, err
}
