package anchor

import (
	"cmp"
	"fmt"
	"maps"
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

// ApprovalsIn returns the approvals of those members of a set that count, and their stake.
func (p *Proposal) ApprovalsIn(set *chain.Set, counts func(chain.Key) bool) (approvals []chain.Approval, stake chain.Stake) {
	for _, approval := range p.Approvals {
		if i, member := set.Index(approval.Key); member && counts(approval.Key) {
			approvals, stake = append(approvals, approval), stake+set.At(i).Stake
		}
	}
	return approvals, stake
}

// An Enactment is a change of rules that a quorum has approved.
type Enactment struct {
	chain.RuleChange
	ID chain.Hash `json:"id"`
	// Index is that of the enacting entry.
	Index uint64 `json:"index"`
	// Date is the earliest that it begins.
	Date chain.Time `json:"date"`
	// Asked is the date that its own notice gave, if an earlier change of the ledger's rules has put it off.
	Asked chain.Time `json:"asked,omitempty"`
	// Overtakes counts the earlier changes of the ledger's rules that it begins ahead of.
	Overtakes uint64 `json:"overtakes,omitempty"`
	// Restates says that it sets the ledger's rules only to values that are enacted already, to bring those forward.
	Restates bool `json:"restates,omitempty"`
	// Begun is the index of the entry that put it in force, or 0 while it is still to come.
	Begun uint64 `json:"begun,omitempty"`
	// MendedBy is the number of the last repair in the ledger's sequence that was due when it began, or 0.
	MendedBy uint64 `json:"mended_by,omitempty"`
	// Rules are the whole rules after it and all before it.
	Rules chain.Rules `json:"-"`
}

// A rulebook is what the log says of changes of rules. It is copied on writing, so a frozen log may share it.
type rulebook struct {
	// FirstProtocol is that of the founding entry, or 0.
	FirstProtocol uint64    `json:"first_protocol,omitempty"`
	Proposed      *Proposal `json:"proposed,omitempty"`
	// Enacted holds every change since genesis, by number.
	Enacted []Enactment `json:"enacted,omitempty"`
	// LastStep is the index of the newest entry about the rules.
	LastStep uint64 `json:"last_rule_step,omitempty"`
	// inForce is nil while those of genesis are.
	inForce *chain.Rules
}

// after returns the book after a step that has been checked.
func (b rulebook) after(e *Entry, g *chain.Genesis) rulebook {
	b.LastStep = e.Index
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
		next.Rules, _ = b.rules(g, len(b.Enacted)).With(next.Set) // readers have refused rules that they don't know
		b.seat(g, &next)
		b.Proposed, b.Enacted = nil, append(slices.Clip(b.Enacted), next)
	case RulesBegun:
		b.Enacted = slices.Clone(b.Enacted)
		begun, queue := &b.Enacted[slices.IndexFunc(b.Enacted, func(e Enactment) bool { return e.ID == step.ID })], b.ofLedger(g)
		begun.Begun = e.Index
		begun.MendedBy = queue.lastOf(slices.DeleteFunc(b.repairsOf(begun, e.Time), func(repair Enactment) bool { return repair.Date > e.Time }))
		b.inForce = new(b.inForceWith(g, step.ID))
	}
	return b
}

// rules returns those after so many changes.
func (b rulebook) rules(g *chain.Genesis, changes int) chain.Rules {
	if changes == 0 {
		first := g.Rules()
		first.Protocol = max(first.Protocol, b.FirstProtocol)
		return first
	}
	return b.Enacted[changes-1].Rules
}

// inForceWith returns the rules in force, were some more changes begun. Changes may begin out of order, so that none that
// is far off or held up delays an urgent one. Each rule then has the value of the newest change that sets it.
func (b rulebook) inForceWith(g *chain.Genesis, also ...chain.Hash) chain.Rules {
	all := chain.Settings{}
	for i := range b.Enacted {
		if e := &b.Enacted[i]; e.Begun > 0 || slices.Contains(also, e.ID) {
			maps.Copy(all, e.Set)
		}
	}
	rules, _ := b.rules(g, 0).Overlay(all) // readers have refused rules that they don't know
	return rules
}

// settleRules completes the rules in a summary's fold. A summary shows no approvals, so it overrules nothing that this log has checked.
func (l *Log) settleRules(s *Summary, f *fold) (err error) {
	if s.Len() <= l.Len() {
		f.rulebook = l.rosterAfter(l.firstRoster, l.entries[:s.Last.Index-l.First()]).book
		f.Base.Seats = l.lastOf(f.Base.Cursor).Seats
		return nil
	}
	if l.Len() > foundingIndex && f.FirstProtocol != l.book.FirstProtocol {
		return fmt.Errorf("%w (the summary starts on another protocol)", ErrDiverged)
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
	f.boundAsked(l.genesis)
	f.inForce = new(f.inForceWith(l.genesis))
	return checkSpeaks(*f.inForce)
}

// A Rulebook is what a log says of changes of rules. It stays as it is while the log goes on.
type Rulebook struct {
	book    rulebook
	genesis *chain.Genesis
	// time is that of the log's newest entry.
	time chain.Time
}

// Proposal returns the open one, or nil.
func (b Rulebook) Proposal() *Proposal { return b.book.Proposed }

// Enactments returns every change since genesis, by number, also those that a summary stands for.
func (b Rulebook) Enactments() []Enactment { return slices.Clip(b.book.Enacted) }

// ToCome returns the enactments that have not begun.
func (b Rulebook) ToCome() []Enactment {
	return slices.DeleteFunc(slices.Clone(b.book.Enacted), func(e Enactment) bool { return e.Begun > 0 })
}

// Due returns the enactments that an entry of some time could begin. Those of the ledger's rules begin in order.
func (b Rulebook) Due(now chain.Time) (due []*Enactment) {
	for i := range b.book.Enacted {
		if e := &b.book.Enacted[i]; e.Begun == 0 && e.Date <= now {
			queue := b.book.ofLedger(b.genesis)
			if place := slices.Index(queue, e); place < 1 || queue[place-1].Begun > 0 {
				due = append(due, e)
			}
		}
	}
	return due
}

// RepairsOf returns the changes that have the last word on one of an earlier one's rules, and have had their notice but have not begun.
func (b Rulebook) RepairsOf(mistake *Enactment, now chain.Time) []Enactment {
	return b.book.repairsOf(mistake, now)
}

func (b rulebook) repairsOf(mistake *Enactment, now chain.Time) (repairs []Enactment) {
	left := maps.Clone(mistake.Set)
	for _, later := range slices.Backward(b.Enacted[mistake.Number:]) {
		if later.Begun == 0 && cmp.Or(later.Asked, later.Date) > max(now, mistake.Date) {
			continue
		}
		before := len(left)
		for name := range later.Set {
			delete(left, name)
		}
		if len(left) < before && later.Begun == 0 {
			repairs = append(repairs, later)
		}
	}
	return repairs
}

// BeginsWith returns a change and all that must begin at the same moment, in sequence: its repairs, the changes of the
// ledger's rules that those wait behind, and so on. It also returns the latest of their dates.
func (b Rulebook) BeginsWith(e *Enactment, now chain.Time) (run []Enactment, date chain.Time) {
	queue := b.book.ofLedger(b.genesis)
	var add func(e *Enactment)
	add = func(e *Enactment) {
		if e.Begun > 0 || slices.ContainsFunc(run, func(held Enactment) bool { return held.ID == e.ID }) {
			return
		}
		run, date = append(run, *e), max(date, e.Date)
		if place := queue.placeOf(e.Number); place > 0 {
			add(queue[place-1])
		}
		for _, repair := range b.RepairsOf(e, now) {
			add(&repair)
		}
	}
	add(e)
	slices.SortFunc(run, func(x, y Enactment) int { return cmp.Or(cmp.Compare(x.Date, y.Date), cmp.Compare(x.Number, y.Number)) })
	return run, date
}

// IDsOf returns those of some enactments.
func IDsOf(run []Enactment) (ids []chain.Hash) {
	for _, e := range run {
		ids = append(ids, e.ID)
	}
	return ids
}

// AwaitsRepair reports that a rule has the value of a mistake which had to begin first, so nothing should act on it.
// An earlier release's leader leaves the log so, and so does a restore that ends between the two.
func (b Rulebook) AwaitsRepair(name string, now chain.Time) bool {
	for _, e := range slices.Backward(b.book.Enacted) {
		if _, sets := e.Set[name]; sets && e.Begun > 0 {
			return slices.ContainsFunc(b.RepairsOf(&e, now), func(repair Enactment) bool { return repair.Set[name] != "" && repair.Index < e.Begun })
		}
	}
	return false
}

// OnceBegun returns what Log.Rules will be if the enactments with some IDs are the next to begin.
func (b Rulebook) OnceBegun(ids ...chain.Hash) chain.Rules {
	return b.book.inForceWith(b.genesis, ids...)
}

func (b *rulebook) now(g *chain.Genesis) chain.Rules {
	if b.inForce == nil {
		return b.rules(g, 0)
	}
	return *b.inForce
}

// LastStep returns the index of the newest entry about the rules, or 0.
func (b Rulebook) LastStep() uint64 { return b.book.LastStep }

// Newest returns the rules after every enactment, begun or not.
func (b Rulebook) Newest() chain.Rules { return b.book.rules(b.genesis, len(b.book.Enacted)) }

// MostSeats returns the largest set that any of the chain's rules allow.
func (b Rulebook) MostSeats() int {
	most := b.genesis.MaxValidators
	for i := range b.book.Enacted {
		most = max(most, b.book.Enacted[i].Rules.MaxValidators)
	}
	return most
}

// Rulebook returns the log's.
func (l *Log) Rulebook() Rulebook { return Rulebook{l.book, l.genesis, l.Time()} }

// Rules returns those that the changes which have begun put in force. Some take hold a little later: the ledger's with a batch,
// the epoch as EpochLength says, and the largest set as SeatsAt says.
func (l *Log) Rules() chain.Rules { return l.book.now(l.genesis) }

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
