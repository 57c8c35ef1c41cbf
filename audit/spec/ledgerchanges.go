package spec

import (
	"slices"
	"strconv"
)

// The protocols from which a change of the ledger's rules can overtake others, and a covered payment can fail.
const (
	Overtaking = 7
	Yielding   = 7
)

// LedgerChange is one that a batch may make.
type LedgerChange struct {
	Number, Date uint64
	Rules        Rules
}

// LedgerChanges lists all that the log has enacted. A change that is overtaken comes again, with a new number.
func (l *Log) LedgerChanges() (changes []LedgerChange) {
	var queue []RuleChange // in the sequence in which they begin
	var number uint64
	for _, c := range l.Changes {
		if c.Date == 0 || !l.changesLedger(c) {
			continue
		}
		place := slices.IndexFunc(queue, func(e RuleChange) bool { return e.Date > c.Date })
		if place >= 0 && c.protocol < Overtaking {
			c.Date = queue[len(queue)-1].Date
		}
		if place < 0 || c.protocol < Overtaking {
			place = len(queue)
		}
		for queue = slices.Insert(queue, place, c); place < len(queue); place++ {
			number = max(number+1, c.Number)
			changes = append(changes, LedgerChange{number, queue[place].Date, l.LedgerRules(func(e RuleChange) bool {
				return slices.ContainsFunc(queue[:place+1], func(come RuleChange) bool { return come.ID == e.ID })
			})})
		}
	}
	return changes
}

// changesLedger also holds for a change that repeats a value, once it could overtake the change that set it.
func (l *Log) changesLedger(c RuleChange) bool {
	if c.protocol >= Overtaking {
		return slices.ContainsFunc([]string{"fee", "opening_fee", "fee_account", "max_batch", "order_table"}, func(name string) bool { return c.Set[name] != "" })
	}
	return l.LedgerRules(func(e RuleChange) bool { return e.Number <= c.Number }) != l.LedgerRules(func(e RuleChange) bool { return e.Number < c.Number })
}

// LedgerRules are those after the enacted changes that count.
func (l *Log) LedgerRules(counts func(RuleChange) bool) Rules {
	rules := new(Ledger).Rules(l.genesis)
	for _, c := range l.Changes {
		if c.Date == 0 || !counts(c) {
			continue
		}
		for name, rule := range map[string]*uint64{"fee": &rules.Fee, "opening_fee": &rules.OpeningFee, "max_batch": &rules.MaxBatch, "order_table": &rules.OrderTable} {
			if value, err := strconv.ParseUint(c.Set[name], 10, 64); err == nil {
				*rule = value
			}
		}
		_ = rules.FeeAccount.UnmarshalText([]byte(c.Set["fee_account"])) // it stays if the change has none
	}
	return rules
}
