package anchortest

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/must"
)

const (
	// A validator is replaced every turnoverEvery epochs, and every resetEvery-th of those changes misses its deadline.
	turnoverEvery, resetEvery = 10, 6
)

// A Life writes the log of a chain that runs on and on, with no validators or ledger behind it.
// Its entries are truly signed, and its blocks are made up.
type Life struct {
	*Chain
	log *anchor.Log
	Now chain.Time
	// ProofEvery is whole seconds. A proof covers a block and a batch for each.
	ProofEvery time.Duration
	// Left counts the validators that have left, who are those with the lowest numbers.
	Left int
	// Token, if it is set before the first Run, is the mark that the anchor starts with. Earlier releases wrote none.
	Token   *chain.Hash
	written []anchor.Entry
}

// NewLife begins one at a time.
func NewLife(c *Chain, now chain.Time) *Life {
	return &Life{Chain: c, log: anchor.NewLog(c.Genesis), Now: now, ProofEvery: 2 * time.Second}
}

// Run lets a span of time pass, and returns its entries.
func (l *Life) Run(span time.Duration) []anchor.Entry {
	l.written = nil
	for range span / l.ProofEvery {
		if l.Now >= l.log.Epoch().Ends {
			l.startEpoch()
		}
		l.prove()
		l.Now = l.Now.Add(l.ProofEvery)
	}
	for s := l.log.Summarize(l.Anchor, anchor.DefaultPeriod); s != nil; s = l.log.Summarize(l.Anchor, anchor.DefaultPeriod) {
		must.Do(l.log.StartFrom(s))
	}
	return l.written
}

// Adopt goes on from a log that a server has added to, and returns the added entries.
func (l *Life) Adopt(longer *anchor.Log) []anchor.Entry {
	if longer.Len() <= l.log.Len() {
		return nil
	}
	added := longer.Entries(l.log.Len(), int(longer.Len()-l.log.Len()))
	l.log.Append(added)
	return added
}

func (l *Life) write(e anchor.Entry) {
	l.written = append(l.written, e)
	last := l.written[len(l.written)-1:]
	l.log.Seal(l.Anchor, l.Now, last)
	l.log.Append(last)
}

func (l *Life) startEpoch() {
	number := l.log.Epochs()
	l.write(anchor.Entry{Epoch: &anchor.Epoch{Number: number, Ends: l.Now.Add(l.log.NextEpochLength())}})
	if number == 0 && l.Token != nil {
		l.write(anchor.Entry{Token: l.Token})
	}
	if number%turnoverEvery != 1 {
		return
	}
	var nonce uint64
	if l.Left >= len(l.Genesis.Validators) {
		nonce = 1
	}
	l.write(anchor.Entry{Registration: new(l.Registration(len(l.Genesis.Validators)+l.Left, 100, 0))})
	l.write(anchor.Entry{Registration: new(l.Registration(l.Left, 0, nonce))})
	l.Left++
}

func (l *Life) prove() {
	parent, cursor := l.log.Checkpoint(), l.log.Registrations()
	if block, _ := l.log.ForkBlock(l.log.Fork()); parent.Fork < block.Fork {
		l.write(anchor.Entry{Proof: &block})
		return
	}
	if l.Left%resetEvery == 0 {
		cursor = parent.Cursor
	}
	block, count := l.log.Child(parent, cursor), uint64(max(l.ProofEvery/time.Second, 1))
	block.Height, block.Carrying, block.Tip = parent.Height+chain.Height(count), false, chain.BatchRef{ID: block.Parent, Seq: parent.Tip.Seq + count}
	l.write(anchor.Entry{Proof: &block})
}
