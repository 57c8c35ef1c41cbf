package sim

import (
	"maps"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// withTree adds enough followers for several levels.
func withTree(p plan) plan {
	p.spares += newDice(p.seed, 9).between(10, 30)
	return p
}

// treeLies are what a lying node does to its neighbours in the tree. Each reports whether it has changed a message.
var treeLies = map[string]func(*node, *wire.Message) bool{
	"withhold blocks": func(_ *node, m *wire.Message) bool {
		had := len(m.Commits) > 0 || m.Pushed != nil || m.Batch != nil
		m.Commits, m.Pushed, m.Batch = nil, nil, nil
		return had
	},
	"withhold the log": func(_ *node, m *wire.Message) bool {
		had := len(m.Entries) > 0
		m.Entries = nil
		return had
	},
	"forge a batch": func(_ *node, m *wire.Message) bool {
		if m.Pushed == nil || len(m.Pushed.Body) == 0 {
			return false
		}
		m.Pushed = &chain.Batch{Header: m.Pushed.Header, Body: slices.Clone(m.Pushed.Body)}
		m.Pushed.Body[0]++
		return true
	},
	"lower the words": func(_ *node, m *wire.Message) bool {
		return rewriteWords(m, func(words []wire.Word) []wire.Word {
			for i := range words {
				words[i].Reach = 0
			}
			return words
		})
	},
	"repeat one word": func(_ *node, m *wire.Message) bool {
		return rewriteWords(m, func(words []wire.Word) []wire.Word { return slices.Repeat(words[:min(1, len(words))], len(words)) })
	},
	"replay old words": func(n *node, m *wire.Message) bool {
		if m.Assurance == nil {
			return false
		}
		if n.oldAssurance == nil {
			n.oldAssurance = m.Assurance
		}
		m.Assurance = &wire.Assurance{Challenge: m.Assurance.Challenge, Path: n.oldAssurance.Path, Words: n.oldAssurance.Words}
		return true
	},
	"refer to nobody": func(n *node, m *wire.Message) bool {
		if m.Place == nil {
			return false
		}
		m.Place = new(*m.Place)
		m.Place.Others = []wire.Contact{{Key: chain.Key(n.w.dice.hash()), Address: peerAddress}, {Key: chain.Key(n.w.dice.hash()), Address: peerAddress}}
		return true
	},
}

var treeLieNames = slices.Sorted(maps.Keys(treeLies))

func rewriteWords(m *wire.Message, change func([]wire.Word) []wire.Word) bool {
	if m.Assurance != nil {
		m.Assurance = &wire.Assurance{Challenge: m.Assurance.Challenge, Path: m.Assurance.Path, Words: change(slices.Clone(m.Assurance.Words))}
	}
	return m.Assurance != nil
}

// lieTo returns a message as a node's lies leave it. They are for followers only, and so cost nothing of the fault budget.
func (p *process) lieTo(to *process, m *wire.Message) *wire.Message {
	if len(p.lies) == 0 || !to.replica.Tree.Role().Follows() {
		return m
	}
	forged := *m
	for _, name := range p.lies {
		if treeLies[name](p.node, &forged) {
			p.w.counts["lie: "+name]++
		}
	}
	return &forged
}

// corruptTree has some nodes lie to followers until the faults end. It also looks for cycles all the while.
func (w *world) corruptTree() {
	share, over := pick(w.dice, 0, 0.2, 0.5, 0.9), false
	for _, n := range w.nodes {
		if w.dice.chance(share) {
			lies := someOf(w.dice, treeLieNames, 0.4)
			w.after(w.dice.span(0, w.plan.chaos), func() {
				if !over {
					n.lies = lies
				}
			})
			w.untilHealed(func() { n.lies, over = nil, true })
		}
	}
	w.forbidCycles()
}

// forbidCycles lets one last only while the news that ends it is on its way, or until a silent downstream is dropped.
func (w *world) forbidCycles() {
	var look func(since chain.Time)
	look = func(since chain.Time) {
		depths, cycle := w.depths()
		switch {
		case cycle == nil:
			since = w.now
			if len(depths) > 0 && slices.Max(slices.Collect(maps.Values(depths))) >= 3 {
				w.counts["three levels of followers"]++
			}
		case w.now.Sub(since) > 4*time.Second:
			w.fail(checkTree, "%s is its own upstream", cycle)
		default:
			w.counts["passing cycle"]++
		}
		w.after(200*time.Millisecond, func() { look(since) })
	}
	look(w.now)
}
