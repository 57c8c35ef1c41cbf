package authority

import (
	"encoding/json"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/must"
)

// overtimeKind is the fact whose body is a loggedOvertime in JSON. Only the anchor acts on it, so it is not binding.
const overtimeKind anchor.Kind = "overtime"

// loggedOvertime is Agreed.Overtime for a single anchor, which starts from its log alone.
type loggedOvertime struct {
	Epoch uint64 `json:"epoch"`
	MS    int64  `json:"ms"`
}

func (a *Authority) loggedOvertime() time.Duration {
	var logged loggedOvertime
	if body, found := a.log.Fact(overtimeKind); !found || json.Unmarshal(body, &logged) != nil || logged.Epoch != a.log.Epoch().Number {
		return 0
	}
	return time.Duration(logged.MS) * time.Millisecond
}

// DraftOvertime logs how long a reset has waited for a proof after outages, once that has grown by a step. Otherwise it returns nil.
func (a *Authority) DraftOvertime(now chain.Time, step time.Duration) *Change {
	waited := a.overtimeAt(now)
	if now >= a.timing.graceEnds || !a.isDue(a.log.Required()) || waited < a.loggedOvertime()+step {
		return nil
	}
	body := must.Get(json.Marshal(loggedOvertime{a.log.Epoch().Number, waited.Milliseconds()}))
	return a.Draft(now, anchor.Entry{Fact: &anchor.Fact{Kind: overtimeKind, Body: body}})
}
