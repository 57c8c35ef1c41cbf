package wire

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// News may ride along with any subject, or go alone. Message says what its fields mean.
type News struct {
	Status       *Status
	Votes        []chain.Vote
	Unheard      bool
	Summary      *anchor.Summary
	Entries      []anchor.Entry
	AnchorNotice *anchor.Notice
	Handovers    []chain.Handover
}

// About returns the message for a subject with no news.
func About(subject Subject) *Message { return News{}.With(subject) }

// Alone returns the message for news with no subject.
func (n News) Alone() *Message { return n.AloneIn(new(Message)) }

// AloneIn is Alone in the place of a message that nobody has kept.
func (n News) AloneIn(m *Message) *Message {
	*m = Message{
		Status: n.Status, Votes: n.Votes, Unheard: n.Unheard,
		Summary: n.Summary, Entries: n.Entries, AnchorNotice: n.AnchorNotice, Handovers: n.Handovers,
	}
	return m
}

// With returns the message for news and a subject, which may be nil.
func (n News) With(subject Subject) *Message {
	m := n.Alone()
	if subject != nil {
		subject.fill(m)
	}
	return m
}

// A Cover is the signed announcement that shards travel under.
type Cover interface{ Over(Share) Subject }

// Over implements Cover.
func (p *Proposal) Over(s Share) Subject { return Round{Proposal: p, Share: s} }

// Over implements Cover.
func (p *Part) Over(s Share) Subject { return PartShare{p, s} }

// Over implements Cover.
func (b *Bundle) Over(s Share) Subject { return BundleShare{b, s} }

func (s *Envelope) fill(m *Message)    { m.Envelope = s }
func (Missed) fill(m *Message)         { m.Missed = true }
func (s *Collection) fill(m *Message)  { m.Collection = s }
func (s Posted) fill(m *Message)       { m.Post, m.Votes = s.Post, s.Votes; s.Body.fill(m) }
func (s *Probe) fill(m *Message)       { m.Probe = s }
func (s Echo) fill(m *Message)         { m.Ping, m.Pong = s.Ping, s.Pong }
func (s *Plea) fill(m *Message)        { m.Plea = s }
func (s *Place) fill(m *Message)       { m.Place = s }
func (s *Assurance) fill(m *Message)   { m.Assurance = s }
func (s Pushed) fill(m *Message)       { m.Pushed = s.Whole }
func (s Posts) fill(m *Message)        { m.Posts = s }
func (s *Report) fill(m *Message)      { m.Report = s }
func (s Commits) fill(m *Message)      { m.Commits = s }
func (s PartShare) fill(m *Message)    { m.Part = s.Part; s.put(m) }
func (s BundleShare) fill(m *Message)  { m.Bundle = s.Bundle; s.put(m) }
func (s Run) fill(m *Message)          { m.Run, m.After, m.CutAt = s.Body, s.After, s.CutAt }
func (s Checked) fill(m *Message)      { m.Checked = s }
func (s Handed) fill(m *Message)       { m.Handed, m.Notice = s.Payments, s.Notice }
func (s Offered) fill(m *Message)      { m.Payments, m.CutAt = s.Payments, s.CutAt }
func (s Pulled) fill(m *Message)       { m.Pulled = s }
func (s Lacks) fill(m *Message)        { m.Lacks = s }
func (s Archives) fill(m *Message)     { m.Archives = s }
func (s *Accusation) fill(m *Message)  { m.Accusation = (*chain.Equivocation)(s) }
func (s Withdrawn) fill(m *Message)    { m.Withdrawn = s }
func (s *StandIns) fill(m *Message)    { m.StandIns = s }
func (s WantRuns) fill(m *Message)     { m.WantRuns = s }
func (s Batch) fill(m *Message)        { m.Batch = s.Whole }
func (s Headers) fill(m *Message)      { m.Headers = s }
func (s BatchHeaders) fill(m *Message) { m.BatchHeaders = s }
func (s Piece) fill(m *Message)        { m.Piece = s.SnapshotPiece }
func (s *Intent) fill(m *Message)      { m.Intent = s }
func (s *Survey) fill(m *Message)      { m.Survey = s }
func (s *Outline) fill(m *Message)     { m.Outline = s }
func (s *OldSpan) fill(m *Message)     { m.Span = s }
func (s *Refused) fill(m *Message)     { m.Refused = (*Want)(s) }
func (s *Want) fill(m *Message)        { m.Want = s }

func (s Round) fill(m *Message) {
	m.Valid, m.Proposal, m.Batch = s.Valid, s.Proposal, s.Batch
	s.put(m)
}

func (s Share) put(m *Message) { m.Shard, m.Relay, m.Tracks = s.Shard, s.Relay, s.Tracks }

func (*Plea) forTree()      {}
func (*Place) forTree()     {}
func (*Assurance) forTree() {}
func (Pushed) forTree()     {}
func (Posts) forTree()      {}
