package wire

import "iter"

// A Subject is what a message is about, apart from the news that may ride along with
// any: Status, Votes, Unheard, and the anchor's Summary, Entries, AnchorNotice and Handovers.
type Subject uint8

// Each subject is named for its field.
const (
	AboutEnvelope Subject = iota
	AboutBulletins
	AboutPing // or Pong
	AboutTree // its Plea, Place, Assurance, Pushed or Posts
	AboutReport
	AboutCommits
	AboutRound // its Valid or its Proposal, with a Shard or the whole Batch of that
	AboutPart
	AboutBundle
	AboutRun
	AboutWithdrawn
	AboutChecked
	AboutHanded
	AboutPayments
	AboutPulled
	AboutLacks
	AboutWantRuns
	AboutBatch
	AboutHeaders
	AboutBatchHeaders
	AboutPiece
	AboutSurvey
	AboutOutline
	AboutRefused
	AboutWant
	subjects
)

// Subjects yields what a message is about. An honest node's has one subject at most.
// Several count as so many messages, which their sender could have put in any order.
func (m *Message) Subjects() iter.Seq[Subject] {
	return func(yield func(Subject) bool) {
		for subject, has := range [subjects]bool{
			AboutEnvelope:     m.Envelope != nil,
			AboutBulletins:    len(m.Bulletins) > 0,
			AboutPing:         m.Ping != 0 || m.Pong != 0,
			AboutTree:         m.Plea != nil || m.Place != nil || m.Assurance != nil || m.Pushed != nil || len(m.Posts) > 0,
			AboutReport:       m.Report != nil,
			AboutCommits:      len(m.Commits) > 0,
			AboutRound:        m.Valid != nil || m.Proposal != nil,
			AboutPart:         m.Part != nil,
			AboutBundle:       m.Bundle != nil,
			AboutRun:          len(m.Run) > 0,
			AboutWithdrawn:    len(m.Withdrawn) > 0,
			AboutChecked:      len(m.Checked) > 0,
			AboutHanded:       len(m.Handed) > 0,
			AboutPayments:     len(m.Payments) > 0,
			AboutPulled:       len(m.Pulled) > 0,
			AboutLacks:        len(m.Lacks) > 0,
			AboutWantRuns:     len(m.WantRuns) > 0,
			AboutBatch:        m.Batch != nil && m.Proposal == nil,
			AboutHeaders:      len(m.Headers) > 0,
			AboutBatchHeaders: len(m.BatchHeaders) > 0,
			AboutPiece:        m.Piece != nil,
			AboutSurvey:       m.Survey != nil,
			AboutOutline:      m.Outline != nil,
			AboutRefused:      m.Refused != nil,
			AboutWant:         m.Want != nil,
		} {
			if has && !yield(Subject(subject)) {
				return
			}
		}
	}
}

// Answers reports that a reply holds more than a status.
func (m *Message) Answers() bool {
	for range m.Subjects() {
		return true
	}
	return m.Summary != nil || len(m.Entries) > 0
}
