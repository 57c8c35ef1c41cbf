package wire

import (
	"time"

	"harbor.example/kestrel/chain"
)

// A Priority is what a message waits behind on its link: all those of a lower number.
type Priority int

// The priorities.
const (
	// Urgent is for votes and whatever else is small.
	Urgent Priority = iota
	// ForBlock is for the data of the batch being voted on.
	ForBlock
	// ForLater is for payments on their way to a later batch.
	ForLater
	// Bulk is for catching up.
	Bulk
	// Priorities is how many there are.
	Priorities
)

// smallData is the size up to which data would not hold up a vote.
const smallData = 16 << 10

// Priority returns the message's.
func (m *Message) Priority() Priority {
	switch {
	case m.Piece != nil || m.Summary != nil || m.Outline != nil || m.Span != nil || (m.Batch != nil && m.Proposal == nil) || len(m.Commits) > 1:
		return Bulk
	case len(m.Run) > 0 || (m.Collection != nil && len(m.Collection.Runs) > 0) || m.StandIns != nil || m.Bundle != nil || len(m.Handed) > 0 || len(m.Posts) > 0 || len(m.Payments) > smallData ||
		(m.Envelope != nil && m.Envelope.To != chain.Key{} && len(m.Envelope.Content) > smallData):
		return ForLater
	case len(m.Pulled) > 0 || (m.Pushed != nil && m.Pushed.Size() > smallData) ||
		(m.Shard != nil && len(m.Shard.Data) > smallData) || (m.Batch != nil && m.Batch.Size() > smallData):
		return ForBlock
	}
	return Urgent
}

// FewPayments weigh no more than a certificate.
const FewPayments = 15

// OffersMany reports that the message offers more than FewPayments.
func (m *Message) OffersMany() bool { return len(m.Payments) > FewPayments*chain.PaymentSize }

// HandsMany reports that it hands more than FewPayments to their owner.
func (m *Message) HandsMany() bool { return !m.Notice && len(m.Handed) > FewPayments*chain.PaymentSize }

// Life is how long the message is worth sending, or 0 for ever. An offer is for a turn that is just ahead, and the
// next turn is offered the same again. So on a slow link offers would pile up, and crowd out the blocks that drain them.
func (m *Message) Life() time.Duration {
	if len(m.Payments) > 0 {
		return 600 * time.Millisecond
	}
	return 0
}

// Weight estimates a message's size without encoding it.
func (m *Message) Weight() int {
	const gap, item, piece = 56, 400, 1 << 20
	size := len(m.Payments) + len(m.Handed) + len(m.Checked) + len(m.Run) + item*(1+len(m.Votes)+len(m.Entries)+len(m.Handovers)+len(m.Archives)+len(m.Headers)+len(m.BatchHeaders))
	size += (len(m.WantRuns) + len(m.Lacks) + len(m.Withdrawn)) * len(RunName{})
	for _, run := range m.Pulled {
		size += len(run)
	}
	if m.StandIns != nil {
		size += len(m.StandIns.Payments) + len(m.StandIns.Withheld)
	}
	certificates := func(list ...chain.Certificate) {
		for i := range list {
			size += item + len(list[i].Signatures)*len(chain.Signature{})
		}
	}
	certificates(m.Commits...)
	if m.Valid != nil {
		certificates(*m.Valid)
	}
	if m.Report != nil {
		certificates(m.Report.Orphans...)
		size += gap * len(m.Report.Read)
	}
	if m.Proposal != nil {
		size += 2 * item
		if m.Proposal.Evidence != nil {
			certificates(*m.Proposal.Evidence)
		}
	}
	if m.AnchorNotice != nil {
		size += item
	}
	if m.Summary != nil {
		size += item + len(m.Summary.Fold)
	}
	if o := m.Outline; o != nil {
		size += item * (len(o.Blocks) + len(o.Anchored))
	}
	if m.Span != nil {
		size += item + len(m.Span.Stored)
	}
	if m.Shard != nil {
		size += item + len(m.Shard.Data)
	}
	if m.Batch != nil {
		size += item + m.Batch.Size()
	}
	if e := m.Envelope; e != nil {
		size += len(e.Content) + 9*(len(e.For)+len(e.Served))
	}
	if m.Collection != nil {
		size += m.Collection.Weight()
	}
	if m.Post != nil && m.Post.Bulletin != nil {
		size += m.Post.Bulletin.Weight()
	}
	if m.Piece != nil {
		size += piece
	}
	return size + m.treeWeight()
}
