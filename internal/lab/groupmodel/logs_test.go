package groupmodel

import "math/bits"

const (
	maxSeats = 5
	// readers are the honest three of four validators. A quorum is the liar and any two of them.
	readers      = 3
	readerQuorum = 2
)

// A set has one bit for each seat, or for each reader.
type set uint8

func (s set) has(i int) bool           { return s>>i&1 == 1 }
func (s set) with(i int) set           { return s | 1<<i }
func (s set) size() int                { return bits.OnesCount8(uint8(s)) }
func (s set) isMajorityOf(of set) bool { return 2*(s&of).size() > of.size() }

// A groupID ranks by number and then by nonce. Later groups draw lower nonces, which is the worst case.
type groupID struct{ number, nonce uint8 }

type roster struct {
	version uint8
	seats   set
}

type kind uint8

const (
	elected    kind = iota // a new leader's empty entry
	command                // anything that the anchor signs
	swapped                // new voters, or a seat's new ticket
	reseated               // a new roster
	founded                // a group's first entry
	handedBack             // entries that a validator held
	opened                 // the end of the roll call
)

type entry struct {
	kind   kind
	group  groupID
	term   uint8
	serial uint8
	// author is the leader that proposed it, in a world where followers publish.
	author uint8
	roster roster
	// voting and tickets are the seats that vote from here on, and their tickets. A seat with none counts as down.
	voting  set
	tickets [maxSeats]uint8
	// history is what was handed back, or what the founder had signed.
	history ref
}

// A ref names a Raft log or a signed history. Equal contents have equal refs, and zero is the empty one.
type ref uint32

// A node is the last entry of a log, with all that follows from applying the log.
type node struct {
	entry
	parent   ref
	length   uint8
	config   roster
	quorumOf set
	voters   [maxSeats]uint8
	calling  bool
	// signed is the published history, and held is that history with the carried commands.
	signed, held ref
	// returned is the last history that a validator handed back, which took no new signature.
	returned ref
}

type link struct {
	parent ref
	entry  entry
}

// A forest holds every log and history that any state has had.
type forest struct {
	nodes []node
	refs  map[link]ref
	flaw  flaw
}

func (f *forest) at(r ref) *node { return &f.nodes[r] }

func (f *forest) intern(parent ref, e entry, apply func(*node)) ref {
	if r, ok := f.refs[link{parent, e}]; ok {
		return r
	}
	n := f.nodes[parent]
	n.entry, n.parent, n.length = e, parent, n.length+1
	apply(&n)
	f.nodes = append(f.nodes, n)
	f.refs[link{parent, e}] = ref(len(f.nodes) - 1)
	return ref(len(f.nodes) - 1)
}

// sign extends a history. Histories have no group, which keeps them apart from logs.
func (f *forest) sign(history ref, e entry) ref {
	return f.intern(history, entry{kind: e.kind, serial: e.serial, roster: e.roster}, func(n *node) {
		if e.roster.version > n.config.version {
			n.config = e.roster
		}
	})
}

func (f *forest) append(log ref, e entry) ref {
	return f.intern(log, e, func(n *node) {
		switch e.kind {
		case elected:
		case command:
			n.signed = f.sign(n.signed, e)
		case swapped:
			n.quorumOf, n.voters = e.voting, e.tickets
		case reseated:
			n.config, n.signed = e.roster, f.sign(n.signed, e)
		case founded:
			n.config, n.quorumOf, n.voters = e.roster, e.roster.seats, e.tickets
			if stillHeld := n.calling && f.extends(n.held, n.signed); f.flaw != dropsTheTail && !stillHeld {
				n.held = n.signed
			}
			if n.calling = true; f.flaw != signsTheTailFirst {
				n.signed = e.history
			}
		case handedBack:
			n.signed, n.returned = e.history, e.history
		case opened:
			if f.extends(n.held, n.signed) {
				n.signed = n.held
			}
			n.signed, n.held, n.calling = f.sign(n.signed, e), 0, false
		}
	})
}

func (f *forest) prefix(r ref, length uint8) ref {
	for f.at(r).length > length {
		r = f.at(r).parent
	}
	return r
}

func (f *forest) extends(long, short ref) bool { return f.prefix(long, f.at(short).length) == short }

func (f *forest) conflict(a, b ref) bool { return !f.extends(a, b) && !f.extends(b, a) }

func (f *forest) longer(a, b ref) ref {
	if f.at(b).length > f.at(a).length {
		return b
	}
	return a
}
