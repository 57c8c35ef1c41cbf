package anchor

import (
	"encoding/json"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

// RefusalKind is the fact whose body is a DepositRefusal in JSON. Only the anchor acts on it, so it is not binding.
const RefusalKind Kind = "deposit-refused"

// A DepositRefusal binds later copies of a deposit, which may come when its grounds have gone.
type DepositRefusal struct {
	Deposit chain.Movement `json:"deposit"`
	Code    api.Code       `json:"code"`
}

// Entry returns the refusal as an unsigned entry.
func (r DepositRefusal) Entry() Entry {
	return Entry{Fact: &Fact{Kind: RefusalKind, Body: must.Get(json.Marshal(r))}}
}

// DepositRefusal returns the one that the entry holds, or nil.
func (e *Entry) DepositRefusal() (r *DepositRefusal) {
	if e.Fact == nil || e.Fact.Kind != RefusalKind || json.Unmarshal(e.Fact.Body, &r) != nil {
		return nil
	}
	return r
}
