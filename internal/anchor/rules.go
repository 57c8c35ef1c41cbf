package anchor

import (
	"fmt"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

// A Proposal is a change of rules that is neither enacted nor withdrawn. A log has one at most.
type Proposal struct {
	chain.RuleChange
	ID        chain.Hash       `json:"id"`
	Time      chain.Time       `json:"time"`
	Approvals []chain.Approval `json:"approvals,omitempty"`
}

// ApprovedBy reports that the log holds a key's approval.
func (p *Proposal) ApprovedBy(key chain.Key) bool {
	return slices.ContainsFunc(p.Approvals, func(a chain.Approval) bool { return a.Key == key })
}

// An Enactment is a change of rules that a quorum has approved.
type Enactment struct {
	chain.RuleChange
	ID chain.Hash `json:"id"`
	// Index is that of the enacting entry.
	Index uint64 `json:"index"`
	// Date is the earliest that it begins. It is never before that of an earlier change.
	Date chain.Time `json:"date"`
	// Begun is the index of the entry that put it in force, or 0 while it is still to come.
	Begun uint64 `json:"begun,omitempty"`
	// Rules are the whole rules after it.
	Rules chain.Rules `json:"-"`
}

// A rulebook is what the log says of changes of rules. It is copied on writing, so a frozen log may share it.
type rulebook struct {
	Proposed *Proposal `json:"proposed,omitempty"`
	// Enacted holds every change since genesis, by number.
	Enacted []Enactment `json:"enacted,omitempty"`
}

// after returns the book after a step that has been checked.
func (b rulebook) after(e *Entry, g *chain.Genesis) rulebook {
	switch step := must.Get(e.ruleStep()); e.Fact.Kind {
	case RulesProposed:
		b.Proposed = &Proposal{RuleChange: *step.Change, ID: step.ID, Time: e.Time}
	case RulesApproved:
		b.Proposed = new(*b.Proposed)
		b.Proposed.Approvals = slices.Concat(b.Proposed.Approvals, step.Approvals)
	case RulesWithdrawn:
		b.Proposed = nil
	case RulesEnacted:
		next := Enactment{RuleChange: b.Proposed.RuleChange, ID: step.ID, Index: e.Index, Date: e.Time.Add(b.Proposed.Notice())}
		if len(b.Enacted) > 0 {
			next.Date = max(next.Date, b.Enacted[len(b.Enacted)-1].Date)
		}
		next.Rules, _ = b.rules(g, len(b.Enacted)).With(next.Set) // readers have refused rules that they don't know
		b.Proposed, b.Enacted = nil, append(slices.Clip(b.Enacted), next)
	case RulesBegun:
		b.Enacted = slices.Clone(b.Enacted)
		b.Enacted[b.begun()].Begun = e.Index
	}
	return b
}

// rules returns those after so many changes.
func (b rulebook) rules(g *chain.Genesis, changes int) chain.Rules {
	if changes == 0 {
		return g.Rules()
	}
	return b.Enacted[changes-1].Rules
}

// begun counts the changes that have been put in force.
func (b rulebook) begun() int {
	count := len(b.Enacted)
	for count > 0 && b.Enacted[count-1].Begun == 0 {
		count--
	}
	return count
}

// settleRules completes the rules in a summary's fold. A summary shows no approvals, so it overrules nothing that this log has checked.
func (l *Log) settleRules(s *Summary, f *fold) (err error) {
	if s.Len() <= l.Len() {
		f.rulebook = l.rosterAfter(l.firstRoster, l.entries[:s.Last.Index-l.First()]).book
		f.Base.Seats = l.lastOf(f.Base.Cursor).Seats
		return nil
	}
	for i, held := range l.book.Enacted {
		if i >= len(f.Enacted) || f.Enacted[i].RuleChange.ID(l.chainID) != held.ID || f.Enacted[i].Date != held.Date {
			return fmt.Errorf("%w (the summary lacks change %d of the rules)", ErrDiverged, held.Number)
		}
	}
	for i := range f.Enacted {
		if f.Enacted[i].Rules, err = f.rules(l.genesis, i).With(f.Enacted[i].Set); err != nil {
			return fmt.Errorf("%w (%w)", ErrTooOld, err)
		}
	}
	return checkSpeaks(f.rules(l.genesis, f.begun()))
}

// Proposal returns the open one, or nil.
func (l *Log) Proposal() *Proposal { return l.book.Proposed }

// Enactments returns every change since genesis, by number, also those that a summary stands for.
func (l *Log) Enactments() []Enactment { return slices.Clip(l.book.Enacted) }

// RulesToCome returns the enactments that have not begun.
func (l *Log) RulesToCome() []Enactment { return l.Enactments()[l.book.begun():] }

// Rules returns those of the newest change that has begun. Some take hold a little later: the ledger's with a batch,
// the epoch as EpochLength says, and the largest set as SeatsAt says.
func (l *Log) Rules() chain.Rules { return l.book.rules(l.genesis, l.book.begun()) }

// NewestRules returns those after every enactment, begun or not.
func (l *Log) NewestRules() chain.Rules { return l.book.rules(l.genesis, len(l.book.Enacted)) }

// LedgerChanges returns the enactments that change the ledger's rules, and counts those of them that have begun.
// A fresh batch may make only one that has begun. Older batches are checked against them all, since a restore may
// lose the entry that began a change, but then never the enactment.
func (l *Log) LedgerChanges() (enacted []chain.LedgerChange, begun int) {
	for i, e := range l.book.Enacted {
		if e.Rules.LedgerRules == l.book.rules(l.genesis, i).LedgerRules {
			continue
		}
		if enacted = append(enacted, chain.LedgerChange{Number: e.Number, Date: e.Date, Rules: e.Rules.LedgerRules}); e.Begun > 0 {
			begun++
		}
	}
	return enacted, begun
}

// NextRuleChange returns an empty change that the log's next entry could propose.
func (l *Log) NextRuleChange() chain.RuleChange {
	next := chain.RuleChange{Number: uint64(len(l.book.Enacted)) + 1, Prev: l.chainID, Log: l.head}
	if len(l.book.Enacted) > 0 {
		next.Prev = l.book.Enacted[len(l.book.Enacted)-1].ID
	}
	return next
}

// Approvers returns the set of which a quorum must approve a change: the one that signs the block after the checkpoint.
func (l *Log) Approvers() *chain.Set { return l.SetAt(l.Required()) }

// EpochLength returns the least length of the present epoch.
func (l *Log) EpochLength() time.Duration { return l.lengthAfter(len(l.epochs) - 2) }

// NextEpochLength returns that of the next. It was fixed when the present one began, since deadlines have been published by it.
func (l *Log) NextEpochLength() time.Duration { return l.lengthAfter(len(l.epochs) - 1) }

func (l *Log) lengthAfter(epoch int) time.Duration {
	if epoch < 0 || l.epochs[epoch].NextLength == 0 {
		return l.genesis.Epoch
	}
	return l.epochs[epoch].NextLength
}
