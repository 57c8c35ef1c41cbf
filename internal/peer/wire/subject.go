package wire

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/shard"
)

// A Subject is what a message is about, apart from the News that may ride along with any. Each has its own type,
// so that a sender fills in only its own fields, and a handler sees only those. Message says what they mean.
type Subject interface{ fill(*Message) }

// Tree is a subject for the tree of followers: *Plea, *Place, *Assurance, Pushed or Posts.
type Tree interface {
	Subject
	forTree()
}

// The subjects, besides *Envelope, *Collection, *Probe, *Report, *Intent, *Survey, *Outline, *OldSpan, *StandIns, *Want, *Plea, *Place and *Assurance.
type (
	// Posted is a post, and the votes or the run that it is for.
	Posted struct {
		*Post
		Votes []chain.Vote
		Body  Run
	}
	// An Echo measures a round trip.
	Echo struct{ Ping, Pong chain.Time }
	// Missed follows an absence of the receiver's.
	Missed struct{}
	// Pushed is a new batch for a follower.
	Pushed struct{ Whole *chain.Batch }
	// Posts are clients' payments on their way up the tree.
	Posts []byte
	// Commits are certificates of blocks in a row.
	Commits []chain.Certificate
	// A Round is a prevote quorum or a proposal, with a shard or all of the proposal's batch.
	Round struct {
		Valid    *chain.Certificate
		Proposal *Proposal
		Batch    *chain.Batch
		Share
	}
	// A PartShare is a shard of a proposer's part.
	PartShare struct {
		Part *Part
		Share
	}
	// A BundleShare is a shard of an owner's runs.
	BundleShare struct {
		Bundle *Bundle
		Share
	}
	// A Run is one that its owner sends straight to all.
	Run struct {
		Body  []byte
		After *RunName
		CutAt chain.Height
	}
	// Checked names the runs that the sender has checked.
	Checked []byte
	// Handed are payments for their senders' owner.
	Handed struct {
		Payments []byte
		Notice   bool
	}
	// Offered are payments for a coming proposer. CutAt is as for a run, and an earlier build leaves it 0.
	Offered struct {
		Payments []byte
		CutAt    chain.Height
	}
	// Pulled are runs that were asked for.
	Pulled [][]byte
	// Lacks are runs that did not come from their origins.
	Lacks []RunName
	// Archives say how far each archive has got.
	Archives []ArchiveMark
	// An Accusation proves that the receiver's key has signed twice.
	Accusation chain.Equivocation
	// Withdrawn are runs that hold cancelled payments.
	Withdrawn []RunName
	// WantRuns asks for runs.
	WantRuns []RunName
	// A Batch was asked for, by the chain or the replay.
	Batch struct{ Whole *chain.Batch }
	// Headers are blocks', newest first.
	Headers []chain.Header
	// BatchHeaders are newest first too.
	BatchHeaders []chain.BatchHeader
	// A Piece is of a snapshot, or of a loan.
	Piece struct{ *store.SnapshotPiece }
	// Refused is a Want that will get no answer.
	Refused Want
)

// A Share is a shard, and whether to pass it to all, or along some tracks.
type Share struct {
	Shard  *shard.Shard
	Relay  bool
	Tracks Tracks
}

// Subjects returns what a message is about. An honest node's has one subject at most, or a run and its post.
// Several count as so many messages, which their sender could have put in any order.
func (m *Message) Subjects() (all []Subject) {
	all = addIf(all, m.Envelope != nil, m.Envelope)
	all = addIf(all, m.Collection != nil, m.Collection)
	all = addIf(all, m.Post != nil, Posted{m.Post, m.Votes, m.AsRun()})
	all = addIf(all, m.Probe != nil, m.Probe)
	all = addIf(all, m.Ping != 0 || m.Pong != 0, Echo{m.Ping, m.Pong})
	all = addIf(all, m.Missed, Missed{})
	tree := m.asTree()
	all = addIf(all, tree != nil, tree)
	all = addIf(all, m.Report != nil, m.Report)
	all = addIf(all, m.Intent != nil, m.Intent)
	all = addIf(all, len(m.Commits) > 0, Commits(m.Commits))
	all = addIf(all, m.Valid != nil || m.Proposal != nil, Round{m.Valid, m.Proposal, m.Batch, m.AsShare()})
	all = addIf(all, m.Part != nil, m.AsPart())
	all = addIf(all, m.Bundle != nil, m.AsBundle())
	all = addIf(all, len(m.Run) > 0, m.AsRun())
	all = addIf(all, len(m.Withdrawn) > 0, Withdrawn(m.Withdrawn))
	all = addIf(all, m.StandIns != nil, m.StandIns)
	all = addIf(all, len(m.Checked) > 0, Checked(m.Checked))
	all = addIf(all, len(m.Handed) > 0, Handed{m.Handed, m.Notice})
	all = addIf(all, len(m.Payments) > 0, Offered{m.Payments, m.CutAt})
	all = addIf(all, len(m.Pulled) > 0, Pulled(m.Pulled))
	all = addIf(all, len(m.Lacks) > 0, Lacks(m.Lacks))
	all = addIf(all, len(m.Archives) > 0, Archives(m.Archives))
	all = addIf(all, m.Accusation != nil, (*Accusation)(m.Accusation))
	all = addIf(all, len(m.WantRuns) > 0, WantRuns(m.WantRuns))
	all = addIf(all, m.Batch != nil && m.Proposal == nil, Batch{m.Batch})
	all = addIf(all, len(m.Headers) > 0, Headers(m.Headers))
	all = addIf(all, len(m.BatchHeaders) > 0, BatchHeaders(m.BatchHeaders))
	all = addIf(all, m.Piece != nil, Piece{m.Piece})
	all = addIf(all, m.Survey != nil, m.Survey)
	all = addIf(all, m.Outline != nil, m.Outline)
	all = addIf(all, m.Span != nil, m.Span)
	all = addIf(all, m.Refused != nil, (*Refused)(m.Refused))
	return addIf(all, m.Want != nil, m.Want)
}

func addIf[S Subject](all []Subject, has bool, subject S) []Subject {
	if has {
		return append(all, subject)
	}
	return all
}

// asTree returns only one, or nil.
func (m *Message) asTree() Tree {
	switch {
	case m.Assurance != nil:
		return m.Assurance
	case m.Plea != nil:
		return m.Plea
	case m.Place != nil:
		return m.Place
	case m.Pushed != nil:
		return Pushed{m.Pushed}
	case len(m.Posts) > 0:
		return Posts(m.Posts)
	}
	return nil
}

// AsShare returns the message's shard.
func (m *Message) AsShare() Share { return Share{m.Shard, m.Relay, m.Tracks} }

// AsPart returns the fields of that subject.
func (m *Message) AsPart() PartShare { return PartShare{m.Part, m.AsShare()} }

// AsBundle returns the fields of that subject.
func (m *Message) AsBundle() BundleShare { return BundleShare{m.Bundle, m.AsShare()} }

// AsRun returns the fields of that subject.
func (m *Message) AsRun() Run { return Run{m.Run, m.After, m.CutAt} }

// Answers reports that a reply holds more than a status.
func (m *Message) Answers() bool {
	return len(m.Subjects()) > 0 || m.Summary != nil || len(m.Entries) > 0
}
