package spec

import (
	"encoding/json"
	"strconv"
	"time"
)

// ruleChange is a proposal, as far as the sets and the epochs depend on it.
type ruleChange struct {
	ID     Hash
	Change struct{ Set map[string]string }
	begun  bool
}

func (l *Log) addRuleStep(f *Fact) {
	var step ruleChange
	_ = json.Unmarshal(f.Body, &step) // a fact of another kind need not be JSON
	switch f.Kind {
	case "rules-proposed":
		l.changes = append(l.changes, step)
	case "rules-begun":
		for i := range l.changes {
			l.changes[i].begun = l.changes[i].begun || l.changes[i].ID == step.ID
		}
	}
}

// inForce is a rule's value in the newest change that sets it and has begun.
func inForce[V any](l *Log, name string, value V, parse func(string) (V, error)) V {
	for _, c := range l.changes {
		if later, err := parse(c.Change.Set[name]); c.begun && err == nil {
			value = later
		}
	}
	return value
}

func (l *Log) seatsInForce() uint64 {
	return inForce(l, "max_validators", l.genesis.MaxValidators, func(text string) (uint64, error) { return strconv.ParseUint(text, 10, 64) })
}

func (l *Log) epochInForce() time.Duration {
	return inForce(l, "epoch", l.genesis.Epoch, time.ParseDuration)
}

// LastEpochLength is the least that the epoch before the present one had to last.
func (l *Log) LastEpochLength() time.Duration { return l.epochLengths[max(len(l.epochLengths)-3, 0)] }
