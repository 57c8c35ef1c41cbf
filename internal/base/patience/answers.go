package patience

import "time"

// Answers tell a peer that is lost from peers that are all slow. To leave a lost one takes no Budget,
// or a busy caller would save only its first ten calls. Times count from any fixed moment.
type Answers[Peer comparable] struct {
	last map[Peer]time.Duration
	// newest is when the newest call began that has had an answer.
	newest time.Duration
}

// Note takes an answer to any call.
func (a *Answers[Peer]) Note(from Peer, asked, at time.Duration) {
	if a.last == nil {
		a.last = map[Peer]time.Duration{}
	}
	a.last[from], a.newest = max(a.last[from], at), max(a.newest, asked)
}

// Last returns when a peer last answered, or 0.
func (a *Answers[Peer]) Last(from Peer) time.Duration { return a.last[from] }

// Outrun reports that a peer has answered nothing since some time, while another has answered a later call.
func (a *Answers[Peer]) Outrun(peer Peer, since time.Duration) bool {
	return a.newest > since && a.last[peer] <= since
}
