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

// RuleChange is a proposal, and how far it has come. Its enactment sets its Date, and the protocol that was on then.
type RuleChange struct {
	RuleProposal
	ID       Hash
	Stage    Stage
	Date     uint64
	protocol int
}

func (l *Log) addRuleStep(step RuleStep, millis uint64) {
	if step.Stage == Proposed {
		l.Changes = append(l.Changes, RuleChange{RuleProposal: step.Change, ID: step.ID})
	}
	if c := l.Change(step.ID); c != nil && step.Stage != "" {
		if c.Stage = step.Stage; c.Stage == Enacted {
			c.Date, c.protocol = millis+c.Notice, l.Protocol()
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

// Protocol is the version that is on.
func (l *Log) Protocol() int { return inForce(l, "protocol", l.firstProtocol, strconv.Atoi) }
