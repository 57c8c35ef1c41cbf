package sim

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/release"
)

const (
	checkRulesApproved = "only a quorum changes the rules"
	checkRulesOnce     = "a change of rules takes effect once"
	checkOverruled     = "an overruled value is never in force"
	checkRulesAgreed   = "all agree on the rules"
)

// A rulesModel follows the changes of rules, apart from the anchor's own fold.
type rulesModel struct {
	// consents are the approvals that validators have really signed.
	consents []consent
	proposed []anchor.RuleStep
	enacted  []*modelChange
	// epochStarts has the index of each epoch's entry.
	epochStarts []uint64
}

type consent struct {
	change chain.Hash
	key    chain.Key
}

type modelChange struct {
	id    chain.Hash
	set   chain.Settings
	index uint64
	date  chain.Time
	// begun is the index of that entry, or 0. shown stays set if a restore loses the entry.
	begun uint64
	shown bool
}

// rulesAt returns those in force after so many entries.
func (m *model) rulesAt(entries uint64) chain.Rules {
	set := chain.Settings{}
	for _, c := range m.rules.enacted {
		if c.begun > 0 && c.begun < entries {
			maps.Copy(set, c.set)
		}
	}
	rules, err := m.w.genesis.Rules().Overlay(set)
	m.w.must(err)
	if entries > 1 {
		rules.Protocol = max(rules.Protocol, uint64(m.w.plan.protocol))
	}
	return rules
}

// ledgerChanges lists all that the log lets a batch make. A change that is overtaken comes again, with a new number.
func (m *model) ledgerChanges() (changes []chain.LedgerChange) {
	all := m.rules.enacted
	var queue []*modelChange // in the sequence in which they begin
	var number uint64
	dates := map[*modelChange]chain.Time{}
	for i, c := range all {
		overtakes := m.rulesAt(c.index).Protocol >= uint64(release.Overtaking)
		restates := overtakes && slices.ContainsFunc(slices.Collect(maps.Keys(c.set)), chain.IsLedgerRule)
		if !restates && m.rulesAfter(all[:i+1]) == m.rulesAfter(all[:i]) {
			continue
		}
		dates[c] = c.date
		if !overtakes && len(queue) > 0 {
			dates[c] = max(c.date, dates[queue[len(queue)-1]])
		}
		place := len(queue)
		for place > 0 && dates[queue[place-1]] > dates[c] {
			place--
		}
		for queue = slices.Insert(queue, place, c); place < len(queue); place++ {
			come := slices.DeleteFunc(slices.Clone(all), func(e *modelChange) bool { return !slices.Contains(queue[:place+1], e) })
			number = max(number+1, uint64(i+1))
			changes = append(changes, chain.LedgerChange{Number: number, Date: dates[queue[place]], Rules: m.rulesAfter(come)})
		}
	}
	return changes
}

// rulesAfter returns the ledger's after some enactments.
func (m *model) rulesAfter(changes []*modelChange) chain.LedgerRules {
	set := chain.Settings{}
	for _, c := range changes {
		maps.Copy(set, c.set)
	}
	rules, err := m.w.genesis.Rules().Overlay(set)
	m.w.must(err)
	return rules.LedgerRules
}

// awaitLedgerRules demands that batches make the enacted changes, which must all have begun.
func (w *world) awaitLedgerRules() {
	m := w.model
	if want := m.rulesAfter(m.rules.enacted); !w.runUntil(rulesLimit, func() bool { return m.batch(m.head().Tip.ID).rules == want }) {
		w.fail("an approved change begins", "no batch has brought the rules %+v\n%s", want, w.describeNodes())
	}
}

// epochLength is that of the present epoch, which was promised when the one before it began.
func (m *model) epochLength() time.Duration {
	if starts := m.rules.epochStarts; len(starts) > 1 {
		return m.rulesAt(starts[len(starts)-2]).Epoch
	}
	return m.w.plan.epoch
}

func (m *model) nextEpochLength() time.Duration {
	if starts := m.rules.epochStarts; len(starts) > 0 {
		return m.rulesAt(starts[len(starts)-1]).Epoch
	}
	return m.w.plan.epoch
}

func (m *model) readRuleStep(e *anchor.Entry) {
	var step anchor.RuleStep
	w, r := m.w, &m.rules
	w.must(json.Unmarshal(e.Fact.Body, &step))
	w.note(string(e.Fact.Kind), string(e.Fact.Body))
	at := slices.IndexFunc(r.enacted, func(c *modelChange) bool { return c.id == step.ID })
	switch e.Fact.Kind {
	case anchor.RulesProposed:
		r.proposed = append(r.proposed, step)
	case anchor.RulesEnacted:
		set := w.members.sets[m.required()]
		if !set.IsQuorum(set.StakeOf(func(key chain.Key) bool { return slices.Contains(r.consents, consent{step.ID, key}) })) {
			w.fail(checkRulesApproved, "entry %d enacts a change that too few have approved", e.Index)
		}
		if at >= 0 {
			w.fail(checkRulesOnce, "entry %d enacts a change again", e.Index)
		}
		change := r.proposed[slices.IndexFunc(r.proposed, func(p anchor.RuleStep) bool { return p.ID == step.ID })].Change
		r.enacted = append(r.enacted, &modelChange{id: step.ID, set: change.Set, index: e.Index, date: e.Time.Add(change.Notice())})
	case anchor.RulesBegun:
		if at < 0 || r.enacted[at].begun > 0 || e.Time < r.enacted[at].date {
			w.fail(checkRulesOnce, "entry %d begins a change that is not due", e.Index)
		}
		r.enacted[at].begun, r.enacted[at].shown = e.Index, true
		// The limits on waits must allow for a node that has yet to read this.
		w.plan.blockInterval = max(w.plan.blockInterval, m.rulesAt(m.entries).BlockInterval)
		if m.checkpoint().Fork < m.fork() {
			w.note("rules begun during a reset")
		}
	}
}

// loseRulesFrom follows a restore.
func (m *model) loseRulesFrom(kept uint64) {
	r := &m.rules
	for _, c := range r.enacted {
		if c.index >= kept && c.shown {
			m.w.fail(checkRulesOnce, "a restore lost entry %d, whose change had begun", c.index)
		}
		if c.index >= kept {
			m.w.note("restore lost an enactment")
		} else if c.begun >= kept {
			m.w.note("restore lost a change's beginning")
			c.begun = 0
		}
	}
	r.enacted = slices.DeleteFunc(r.enacted, func(c *modelChange) bool { return c.index >= kept })
	r.epochStarts = slices.DeleteFunc(r.epochStarts, func(index uint64) bool { return index >= kept })
}

// checkNodesRules passes over a node that holds entries which a restore has lost.
func (w *world) checkNodesRules() {
	for _, n := range w.nodesWhere((*node).running) {
		log := n.process.replica.Anchor()
		if log.Len() == 0 || log.Len() > w.model.entries || log.Hash() != w.model.log[log.Len()-1].Hash(w.chainID) {
			continue
		}
		if want := w.model.rulesAt(log.Len()); log.Rules() != want {
			w.fail(checkRulesAgreed, "after %d entries %s has %v", log.Len(), n, log.Rules().Since(want))
		}
		if all := log.Rulebook().Enactments(); len(all) > 0 && all[0].Index < log.First() {
			w.counts["rules read from a summary"]++
		}
	}
}

// checkNoMistakeHolds judges a leader's log between its commands. A repair is in time if its own notice ends by the mistake's.
func (m *model) checkNoMistakeHolds(entries uint64) {
	hasBegun := func(c *modelChange) bool { return c.begun > 0 && c.begun < entries }
	inForce := map[string]*modelChange{}
	for _, c := range m.rules.enacted {
		for name := range c.set {
			if hasBegun(c) {
				inForce[name] = c
			}
		}
	}
	for _, repair := range m.rules.enacted {
		for _, name := range slices.Sorted(maps.Keys(repair.set)) {
			// A restore may end between the two beginnings, and then the repair has been shown.
			if c := inForce[name]; c != nil && !repair.shown && c.index < repair.index && repair.index < c.begun && repair.date <= c.date {
				m.w.fail(checkOverruled, "entry %d began %s=%s, which entry %d had overruled", c.begun, name, c.set[name], repair.index)
			}
		}
	}
}
