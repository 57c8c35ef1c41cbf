package spec

import (
	"crypto/sha256"
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"time"
)

// Stage is the kind of fact that moves a change of rules on.
type Stage string

// The stages of a change. An approval is none.
const (
	Proposed  Stage = "rules-proposed"
	Withdrawn Stage = "rules-withdrawn"
	Enacted   Stage = "rules-enacted"
	Begun     Stage = "rules-begun"
)

// RuleProposal is what the operator asks to change.
type RuleProposal struct {
	Number uint64            `json:"number"`
	Prev   Hash              `json:"prev"`
	Log    Hash              `json:"log"`
	Set    map[string]string `json:"set"`
	Notice uint64            `json:"notice_ms"`
}

// Digest is the proposal's ID.
func (p RuleProposal) Digest(chain Hash) Hash {
	var set Hash
	for _, name := range slices.Sorted(maps.Keys(p.Set)) {
		set = H("kestrel/rule/v1", []Hash{set, sha256.Sum256([]byte(name)), sha256.Sum256([]byte(p.Set[name]))})
	}
	return H("kestrel/rule-change/v1", []Hash{chain, p.Prev, p.Log, set}, p.Number, p.Notice)
}

// Approval is a validator's signature of ApprovalDigest.
type Approval struct {
	Key       Hash      `json:"key"`
	Signature Signature `json:"signature"`
}

// ApprovalDigest is what a validator signs to approve a proposal.
func ApprovalDigest(id Hash) Hash { return H("kestrel/rule-approval/v1", []Hash{id}) }

// RuleStep is the body of a fact about the rules.
type RuleStep struct {
	Stage     Stage        `json:"-"`
	ID        Hash         `json:"id"`
	Change    RuleProposal `json:"change,omitzero"`
	Approvals []Approval   `json:"approvals,omitempty"`
}

// RuleStep has no Stage unless the entry is one.
func (e Entry) RuleStep() (step RuleStep) {
	if e.Fact != nil && slices.Contains([]Stage{Proposed, Withdrawn, Enacted, Begun}, Stage(e.Fact.Kind)) {
		step.Stage = Stage(e.Fact.Kind)
		_ = json.Unmarshal(e.Fact.Body, &step) // a malformed one names no proposal
	}
	return step
}

// RuleChange is a proposal, and how far it has come. Its enactment sets its Date.
type RuleChange struct {
	RuleProposal
	ID    Hash
	Stage Stage
	Date  uint64
}

func (l *Log) addRuleStep(step RuleStep, millis uint64) {
	if step.Stage == Proposed {
		l.Changes = append(l.Changes, RuleChange{RuleProposal: step.Change, ID: step.ID})
	}
	if c := l.Change(step.ID); c != nil && step.Stage != "" {
		if c.Stage = step.Stage; c.Stage == Enacted {
			c.Date = millis + c.Notice
		}
	}
}

// Change returns nil unless the log has such a proposal.
func (l *Log) Change(id Hash) *RuleChange {
	if i := slices.IndexFunc(l.Changes, func(c RuleChange) bool { return c.ID == id }); i >= 0 {
		return &l.Changes[i]
	}
	return nil
}

// inForce is a rule's value in the newest change that sets it and has begun.
func inForce[V any](l *Log, name string, value V, parse func(string) (V, error)) V {
	for _, c := range l.Changes {
		if later, err := parse(c.Set[name]); c.Stage == Begun && err == nil {
			value = later
		}
	}
	return value
}

func (l *Log) seatsInForce() uint64 {
	return inForce(l, "max_validators", l.genesis.MaxValidators, func(text string) (uint64, error) { return strconv.ParseUint(text, 10, 64) })
}

// EpochInForce is the rule's value, which the next two epochs may not have yet.
func (l *Log) EpochInForce() time.Duration {
	return inForce(l, "epoch", l.genesis.Epoch, time.ParseDuration)
}

// IntervalInForce is the least time between fresh blocks.
func (l *Log) IntervalInForce() time.Duration {
	return inForce(l, "block_interval", l.genesis.BlockInterval, time.ParseDuration)
}

// EpochLength is the least that the present epoch has to last.
func (l *Log) EpochLength() time.Duration { return l.epochLengths[max(len(l.epochLengths)-2, 0)] }

// LastEpochLength is the least that the epoch before the present one had to last.
func (l *Log) LastEpochLength() time.Duration { return l.epochLengths[max(len(l.epochLengths)-3, 0)] }

// Enacts reports that the log lets a batch change the ledger's rules to these, with this number and date.
// From protocol 7 on a change can overtake others, and the ledger's numbers then run ahead of the log's.
func (l *Log) Enacts(number uint64, rules Rules, date uint64) bool {
	mayOvertake := l.Protocol() >= 7
	return slices.ContainsFunc(l.Changes, func(c RuleChange) bool {
		want, from := l.LedgerRules(func(e RuleChange) bool { return e.Number <= c.Number && e.Date <= date })
		return (c.Number == number || mayOvertake && c.Number < number) && want == rules && from == date
	})
}

// Protocol is the version that is on.
func (l *Log) Protocol() int { return inForce(l, "protocol", l.firstProtocol, strconv.Atoi) }

// LedgerRules are those after the enacted changes that count, and the latest of their dates.
func (l *Log) LedgerRules(counts func(RuleChange) bool) (rules Rules, date uint64) {
	rules = new(Ledger).Rules(l.genesis)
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
		date = max(date, c.Date)
	}
	return rules, date
}
