package anchor

import (
	"maps"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
)

// A roster is what the log says of keys, tokens, rules, the escrow and facts, apart from stakes.
type roster struct {
	// unstarted holds the keys that have signed nothing past the checkpoint, and may not until an entry names them.
	// A key that leaves stays in it until a summary forgets the key.
	unstarted map[chain.Key]bool
	// removed holds the keys that may never register again.
	removed map[chain.Key]bool
	// records names the one signing record that each key may sign by. None is forgotten, or an older one would pass again.
	records    map[chain.Key]chain.Hash
	tokens     []chain.Hash
	lineage    Lineage
	facts      facts
	book       rulebook
	handovers  []loggedHandover
	escrow     Escrow
	refusals   Refusals
	standstill *standstill
	// suspensions are those of the newest fact, which the next registration brings.
	suspensions Suspensions
}

// rosterLists is a roster as a summary holds it. Logs from before there were rosters give empty
// lists, so their keys count as having signed, and their summaries keep their bytes.
type rosterLists struct {
	Unstarted []chain.Key      `json:"unstarted,omitempty"`
	Removed   []chain.Key      `json:"removed,omitempty"`
	Tokens    []chain.Hash     `json:"tokens,omitempty"`
	Lineage   Lineage          `json:"lineage,omitempty"`
	Records   []listing        `json:"records,omitempty"`
	Facts     []Fact           `json:"facts,omitempty"`
	Handovers []loggedHandover `json:"handovers,omitempty"`
	Escrow    *Escrow          `json:"escrow,omitempty"`
	Refusals  *Refusals        `json:"refusals,omitempty"`
	rulebook
	Standstill *standstill `json:"standstill,omitempty"`
}

type listing struct {
	Key    chain.Key  `json:"key"`
	Record chain.Hash `json:"record"`
}

// rosterAfter returns what some entries make of the lists that held before them.
func (l *Log) rosterAfter(lists rosterLists, entries []Entry) roster {
	r := roster{
		unstarted: setOf(lists.Unstarted), removed: setOf(lists.Removed), records: map[chain.Key]chain.Hash{},
		tokens: slices.Clone(lists.Tokens), lineage: slices.Clone(lists.Lineage), facts: facts{}, book: lists.rulebook, handovers: lists.Handovers,
	}
	r.standstill = lists.Standstill
	if lists.Escrow != nil {
		r.escrow = lists.Escrow.apart()
	}
	if lists.Refusals != nil {
		r.refusals = *lists.Refusals
		r.refusals.Newest = slices.Clip(r.refusals.Newest)
	}
	for _, f := range lists.Facts {
		r.keep(f)
	}
	for _, listed := range lists.Records {
		r.records[listed.Key] = listed.Record
	}
	for i := range entries {
		r.note(&entries[i], l.genesis)
	}
	return r
}

func (r *roster) note(e *Entry, g *chain.Genesis) {
	r.escrow.note(e)
	r.refusals.note(e)
	r.standstill = r.standstill.after(e, &r.escrow, release.Protocol(r.book.now(g).Protocol))
	switch {
	case e.IsRuleStep():
		r.book = r.book.after(e, g)
	case e.FirstProtocol() > 0:
		r.book.FirstProtocol = e.FirstProtocol()
		r.facts.keep(*e.Fact) // a build that knows no such field must stop at a summary too
	case e.Handover() != nil:
		r.handovers = append(slices.Clip(r.handovers), loggedHandover{*e.Handover(), e.Index})
	case e.Fact != nil:
		r.keep(*e.Fact)
	case e.Token != nil:
		r.lineage = append(r.lineage, Prefix{e.Index + 1, e.Hash(g.ChainID())})
		if !slices.Contains(r.tokens, *e.Token) {
			r.tokens = append(r.tokens, *e.Token)
		}
	case e.Started != nil:
		delete(r.unstarted, *e.Started)
		if e.Record != nil {
			r.records[*e.Started] = *e.Record
		}
	case e.Registration != nil && e.Registration.Stake == 0:
		if key := e.Registration.Key; e.Registration.Imposed() && key != (chain.Key{}) {
			r.removed[key] = true
		}
	case e.Registration != nil && e.New:
		r.unstarted[e.Registration.Key] = true
	case e.Index == 0 && e.New:
		for _, founder := range g.Validators {
			r.unstarted[founder.Key] = true
		}
	}
}

func (r *roster) keep(f Fact) {
	if r.facts.keep(f); f.Kind == SuspendedKind {
		r.suspensions, _ = f.suspensions() // readers have refused a malformed one
	}
}

// forgetAllBut drops the marks of keys that a summary does not name, so that their list is no longer than that of the stakes.
func (r *roster) forgetAllBut(named registry) {
	maps.DeleteFunc(r.unstarted, func(key chain.Key, _ bool) bool { return !named.names(key) })
}

// NeedsMark reports that a registration which gives a key stake must be marked as new. A key that the log no longer
// names was in no set after the summary's block. One that is unstarted is marked again, since the next summary
// may end before this registration, and forget the key.
func (l *Log) NeedsMark(key chain.Key) bool { return !l.names(key) || l.Unstarted(key) }

func (r *roster) lists() rosterLists {
	lists := rosterLists{Unstarted: listOf(r.unstarted), Removed: listOf(r.removed), Tokens: r.tokens, Lineage: r.lineage, Facts: r.facts.list(), rulebook: r.book}
	lists.Handovers, lists.Standstill = r.handovers, r.standstill
	if r.escrow.IsOpen() {
		lists.Escrow = new(r.escrow)
	}
	if r.refusals.Count > 0 {
		lists.Refusals = new(r.refusals)
	}
	for _, key := range listOf(r.records) {
		lists.Records = append(lists.Records, listing{key, r.records[key]})
	}
	return lists
}

// ListedRecord returns the name of the signing record in a key's newest start, or zero if there is none.
func (r *roster) ListedRecord(key chain.Key) chain.Hash { return r.records[key] }

// AwaitsStart reports that a key must have its start logged before it signs by a record.
// One that can have no seat above the checkpoint needs no entry, and gets none.
func (l *Log) AwaitsStart(key chain.Key, record chain.Hash) bool {
	if listed, ok := l.records[key]; (ok && listed == record) || l.Unstarted(key) {
		return l.Unstarted(key)
	}
	return l.names(key) && (!l.LeftSince(key, 0) || l.LeftSince(key, l.Checkpoint().Cursor))
}

// Unstarted reports that a key has signed no ballot past the checkpoint, and must first have the anchor record its start.
func (r *roster) Unstarted(key chain.Key) bool { return r.unstarted[key] }

// Removed reports that the anchor's operator has removed a key.
func (r *roster) Removed(key chain.Key) bool { return r.removed[key] }

// Ousted reports that it was removed, and had not left by itself first. Once a summary has forgotten which, it counts as ousted.
func (l *Log) Ousted(key chain.Key) bool { return l.Removed(key) && !l.hadLeft(key) }

// Tokens returns the marks of the operator's tokens, oldest first. Only the last is good.
func (r *roster) Tokens() []chain.Hash { return slices.Clip(r.tokens) }

// Lineage returns the whole log's, also the part that a summary stands for.
func (r *roster) Lineage() Lineage { return slices.Clip(r.lineage) }

func setOf(keys []chain.Key) map[chain.Key]bool {
	set := make(map[chain.Key]bool, len(keys))
	for _, key := range keys {
		set[key] = true
	}
	return set
}

func listOf[V any](set map[chain.Key]V) []chain.Key {
	return slices.SortedFunc(maps.Keys(set), chain.Key.Compare)
}
