package group

import (
	"cmp"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
)

// A Message goes from one member to another. It may be lost, come late or come twice.
type Message struct {
	From string `json:"from"`
	To   string `json:"to"`
	// URL is where to send it.
	URL string `json:"-"`
	// Unanswered says that no recent message to that member has been echoed, so the way there may be dead.
	Unanswered bool `json:"-"`

	// It holds one of these.
	Hello   *hello       `json:"hello,omitempty"`
	Raft    *raftMessage `json:"raft,omitempty"`
	Synced  *synced      `json:"synced,omitempty"`
	Request *part        `json:"request,omitempty"`
	Piece   *part        `json:"piece,omitempty"`
}

// A raftMessage is Raft's own. Terms and indexes mean nothing outside their group.
type raftMessage struct {
	Group ID     `json:"group"`
	Data  []byte `json:"data"`
}

// A part is a request for a piece of the Machine's log, or that piece.
type part struct {
	Nonce uint64 `json:"nonce"`
	Data  []byte `json:"data"`
	// Whole asks for a piece that skips nothing. One with no data says that the member has none.
	Whole bool `json:"whole,omitempty"`
}

// A hello is all that one member needs to know of another. Each repeats the whole, so a lost one costs only time.
type hello struct {
	Stamp stamp `json:"stamp"`
	// Echo is the receiver's last stamp, which came Held ago. It shows that this hello is recent, and that the
	// sender is the process at its seat's URL and not a copy elsewhere.
	Echo stamp         `json:"echo"`
	Held time.Duration `json:"held"`

	// URL lets a member be answered that has lost its seat.
	URL string `json:"url"`
	// Known is the newest committed roster that the sender has heard of.
	Known    Roster `json:"known"`
	Phase    phase  `json:"phase"`
	Ticket   ticket `json:"ticket"`
	Group    ID     `json:"group"`
	Promised uint64 `json:"promised"`
	Rank     rank   `json:"rank"`
	// MayFound says that the sender has a vote, at least in a roster that may be committed.
	MayFound bool `json:"may_found"`
	// Votes says that the sender holds a voter's ticket, which no longer waits for a swap to end.
	Votes bool `json:"votes"`
	// Leader is the one that the sender hears, or its own name.
	Leader string `json:"leader"`
	// Lineup comes from a leader, or from a founder as its call.
	Lineup *lineup `json:"lineup,omitempty"`

	Health health        `json:"health"`
	Token  chain.Hash    `json:"token"`
	Build  release.Build `json:"build"`
	Keys   []chain.Key   `json:"keys,omitempty"`

	Condition Condition `json:"condition"`
	// Undialled names the members to which the sender can open no new link.
	Undialled []string `json:"undialled,omitempty"`
}

// A stamp is a moment in the life of one process.
type stamp struct {
	Life uint64        `json:"life"`
	Age  time.Duration `json:"age"`
}

// A rank says how much a member's disk holds.
type rank struct {
	// Roster is the version of the log's last roster.
	Roster uint64 `json:"roster"`
	Group  ID     `json:"group"`
	Term   uint64 `json:"term"`
	Index  uint64 `json:"index"`
	Length uint64 `json:"length"`
}

// compare puts a log that lacks the known roster last, whatever its group, since old disks formed that group in error.
func (r rank) compare(other rank, known Roster) int {
	holds := func(r rank) int { return min(cmp.Compare(r.Roster, known.Version), 0) }
	return cmp.Or(
		cmp.Compare(holds(r), holds(other)),
		cmp.Compare(r.Group.Number, other.Group.Number),
		cmp.Compare(r.Group.Nonce, other.Group.Nonce),
		cmp.Compare(r.Term, other.Term),
		cmp.Compare(r.Index, other.Index),
		cmp.Compare(r.Length, other.Length),
	)
}
