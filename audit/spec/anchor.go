package spec

import (
	"crypto/sha256"
	"maps"
	"slices"
	"strconv"
	"time"
)

// Registration sets one key's stake.
type Registration struct {
	Key       Hash      `json:"key"`
	Stake     uint64    `json:"stake"`
	Address   string    `json:"address"`
	Nonce     uint64    `json:"nonce"`
	Signature Signature `json:"signature"`
}

func (r Registration) Digest(chain Hash) Hash {
	return H("kestrel/registration/v1", []Hash{chain, r.Key, sha256.Sum256([]byte(r.Address))}, r.Stake, r.Nonce)
}

// Imposed says that the anchor made it: a removal, or with the zero key a renewal of older logs.
func (r Registration) Imposed() bool { return r.Signature == Signature{} && r.Stake == 0 }

// Custodian is a validator's word that it has on disk every batch of a fork, up to a height.
type Custodian struct {
	Key       Hash      `json:"key"`
	Height    uint64    `json:"height"`
	Signature Signature `json:"signature"`
}

func (c Custodian) Digest(chain Hash, fork uint64) Hash {
	return H("kestrel/custody/v1", []Hash{chain}, fork, c.Height)
}

// Epoch is the start of an epoch.
type Epoch struct {
	Number uint64 `json:"number"`
	Ends   uint64 `json:"ends"`
}

// Entry is one entry of the anchor's log.
type Entry struct {
	Index        uint64        `json:"index"`
	Prev         Hash          `json:"prev"`
	Time         uint64        `json:"time"`
	Registration *Registration `json:"registration,omitempty"`
	Proof        *Header       `json:"proof,omitempty"`
	Epoch        *Epoch        `json:"epoch,omitempty"`
	Started      *Hash         `json:"started,omitempty"`
	Record       *Hash         `json:"record,omitempty"`
	Token        *Hash         `json:"token,omitempty"`
	Renewal      bool          `json:"renewal,omitempty"`
	ForkBlock    *Hash         `json:"fork_block,omitempty"`
	New          bool          `json:"new,omitempty"`
	Fact         *Fact         `json:"fact,omitempty"`
	Signature    Signature     `json:"signature"`
}

func (e Entry) Digest(chain Hash) Hash {
	var registration, block, epoch Hash
	if e.Registration != nil {
		registration = signed(e.Registration.Digest(chain), e.Registration.Signature)
	}
	if e.Proof != nil {
		block = e.Proof.Hash()
	}
	if e.Epoch != nil {
		epoch = H("kestrel/epoch/v1", nil, e.Epoch.Number, e.Epoch.Ends)
	}
	digest := H("kestrel/anchor-entry/v1", []Hash{chain, e.Prev, registration, block, epoch}, e.Index, e.Time)
	if e.Started != nil {
		digest = H("kestrel/started/v1", []Hash{digest, *e.Started})
	}
	if e.Record != nil {
		digest = H("kestrel/record/v1", []Hash{digest, *e.Record})
	}
	if e.Token != nil {
		digest = H("kestrel/token-mark/v1", []Hash{digest, *e.Token})
	}
	if e.Renewal {
		digest = H("kestrel/renewal/v1", []Hash{digest})
	}
	if e.ForkBlock != nil {
		digest = H("kestrel/opens/v1", []Hash{digest, *e.ForkBlock})
	}
	if e.New {
		digest = H("kestrel/new/v1", []Hash{digest})
	}
	if e.Fact != nil {
		digest = e.Fact.digest(digest)
	}
	return digest
}

// Link is what the next entry's Prev must be.
func (e Entry) Link(chain Hash) Hash { return signed(e.Digest(chain), e.Signature) }

// Terms is what the anchor's log adds up to at some entry.
type Terms struct {
	Epoch      uint64
	Fork       uint64 // the required one
	Checkpoint Header
	Posted     uint64
	Overdue    uint64 // registrations before this cursor are past their deadline
	Cutoff     uint64 // the cursor of the required fork's fork block
	Suspended  int    // the keys on the newest list
}

// Log folds the anchor's log. It takes the entries on trust; judging them is the checker's job.
type Log struct {
	Terms
	// Unstarted holds the keys that may not sign until an entry names them.
	Unstarted map[Hash]bool
	// Removed holds those that may never register again.
	Removed map[Hash]bool
	// Records names the signing record in each key's newest start.
	Records map[Hash]Hash
	// Tokens holds the marks of the operator's tokens, oldest first.
	Tokens []Hash
	// Keys are the anchor's, oldest first.
	Keys []Hash
	// Changes are all the proposals, oldest first.
	Changes       []RuleChange
	genesis       *Genesis
	firstProtocol int
	chain         Hash
	registrations []Registration
	cursorHashes  []Hash
	// list is the newest of the suspended, which the next registration brings.
	list         []Suspension
	dueThisEpoch uint64
	sets         map[uint64]Set
	// lists and seats are by cursor, and epochLengths by number, up to the next epoch.
	lists        [][]Suspension
	seats        []uint64
	epochLengths []time.Duration
}

func NewLog(g *Genesis) *Log {
	return &Log{Terms: Terms{Checkpoint: g.Header()}, Unstarted: map[Hash]bool{}, Removed: map[Hash]bool{}, Records: map[Hash]Hash{}, Keys: []Hash{g.Anchor}, genesis: g, chain: g.ChainID(), cursorHashes: []Hash{{}}, sets: map[uint64]Set{},
		lists: [][]Suspension{nil}, seats: []uint64{g.MaxValidators}, epochLengths: []time.Duration{g.Epoch}}
}

// Add folds in the next entry.
func (l *Log) Add(e Entry) {
	switch list, isList := e.Suspensions(); {
	case isList:
		l.list, l.Suspended = list, len(list)
	case e.Rescue():
		l.Fork++
		l.Cutoff = l.Posted
	case e.Handover() != nil:
		l.Keys = append(l.Keys, e.Handover().Key)
	case e.Fact != nil && e.Fact.Kind == "first-protocol":
		l.firstProtocol, _ = strconv.Atoi(string(e.Fact.Body)) // a malformed one allows nothing more
	case e.Fact != nil:
		l.addRuleStep(e.RuleStep(), e.Time)
	case e.Registration != nil:
		digest, seats := e.Registration.Digest(l.chain), l.seatsInForce()
		if seats != l.seats[l.Posted] {
			digest = H("kestrel/seats/v1", []Hash{digest}, seats)
		}
		l.seats = append(l.seats, seats)
		next := H("kestrel/cursor/v1", []Hash{l.cursorHashes[l.Posted], l.bringList(digest)})
		l.cursorHashes = append(l.cursorHashes, next)
		l.registrations = append(l.registrations, *e.Registration)
		l.Posted++
		if e.New {
			l.Unstarted[e.Registration.Key] = true
		}
		if e.Registration.Imposed() && e.Registration.Key != (Hash{}) {
			l.Removed[e.Registration.Key] = true
		}
	case e.Token != nil:
		if !slices.Contains(l.Tokens, *e.Token) {
			l.Tokens = append(l.Tokens, *e.Token)
		}
	case e.Started != nil:
		delete(l.Unstarted, *e.Started)
		if e.Record != nil {
			l.Records[*e.Started] = *e.Record
		}
	case e.Proof != nil:
		l.Checkpoint = *e.Proof
	case e.Renewal:
		l.Fork++
		l.Cutoff = max(l.Overdue, l.Cutoff, l.Checkpoint.Cursor)
	case e.Epoch != nil:
		l.epochLengths = append(l.epochLengths, l.EpochInForce())
		for founder := range l.genesis.Stakes {
			if e.New {
				l.Unstarted[founder] = true
			}
		}
		if l.dueThisEpoch > max(l.Overdue, l.Cutoff, l.Checkpoint.Cursor) {
			l.Fork++
			l.Cutoff = l.dueThisEpoch
		}
		l.Epoch, l.Overdue, l.dueThisEpoch = e.Epoch.Number, l.dueThisEpoch, l.Posted
	}
}

// CursorHash is the rolling hash of the first cursor registrations, which must have been posted.
func (l *Log) CursorHash(cursor uint64) Hash { return l.cursorHashes[cursor] }

// Stakes gives every key's stake after the first cursor registrations.
func (l *Log) Stakes(cursor uint64) map[Hash]uint64 {
	stakes := maps.Clone(l.genesis.Stakes)
	for _, r := range l.registrations[:cursor] {
		stakes[r.Key] = r.Stake
	}
	return stakes
}

// Set is the validator set at a cursor, or nil if the log is not that long.
func (l *Log) Set(cursor uint64) Set {
	if l.sets[cursor] == nil && cursor <= l.Posted {
		l.sets[cursor] = SetOf(l.Stakes(cursor), l.seats[cursor]).suspending(l.lists[cursor])
	}
	return l.sets[cursor]
}

// ForkBlock is the one valid first block of the fork that t opened.
func (l *Log) ForkBlock(t Terms) Header {
	return Header{
		Fork: t.Fork, Height: t.Checkpoint.Height + 1, Parent: t.Checkpoint.Hash(),
		Cursor: t.Cutoff, CursorHash: l.CursorHash(t.Cutoff), SetCursor: t.Cutoff, SetHash: l.Set(t.Cutoff).Hash(),
		Tip: t.Checkpoint.Tip, Carrying: true,
	}
}
