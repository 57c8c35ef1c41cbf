package anchor

import (
	"encoding/json"
	"slices"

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

const (
	// mostRefusals come to 1.6 MB of a summary.
	mostRefusals = 1 << 16
	refusalSize  = markSize + 1
)

// Refusals remember the newest refused deposits, so that they stay refused past a gap in the log. A copy never changes.
type Refusals struct {
	Count uint64 `json:"count"`
	// Newest holds marks end to end, each with a byte that is 1 if the escrow was closed.
	Newest []byte `json:"newest"`
	// Highest leaves out those that were dated ahead, since one wrong date must not bar every deposit.
	Highest api.DepositRank `json:"highest,omitzero"`
}

// Refusals returns the log's.
func (r *roster) Refusals() Refusals { return r.refusals }

func (r *Refusals) note(e *Entry) {
	refusal := e.DepositRefusal()
	if refusal == nil {
		return
	}
	mark, closed := MarkOf(refusal.Deposit), byte(0)
	if refusal.Code == api.CodeEscrowClosed {
		closed = 1
	}
	r.Newest = append(r.Newest, slices.Concat(mark.ID[:], mark.Terms[:], []byte{closed})...)
	r.Count, r.Newest = r.Count+1, r.Newest[max(len(r.Newest)-mostRefusals*refusalSize, 0):]
	if refusal.Deposit.Placed <= e.Time.Seconds() {
		r.Highest = higher(r.Highest, rankOf(refusal.Deposit))
	}
}

// Marks yields those that it remembers, each with its refusal's code.
func (r Refusals) Marks(yield func(DepositMark, api.Code) bool) {
	for row := range slices.Chunk(r.Newest, refusalSize) {
		code := api.CodeBadDeposit
		if row[markSize] == 1 {
			code = api.CodeEscrowClosed
		}
		if !yield(DepositMark{[16]byte(row), [8]byte(row[16:])}, code) {
			return
		}
	}
}

// MayHaveForgotten reports that a deposit which Marks lacks may have been refused all the same.
func (r Refusals) MayHaveForgotten(m chain.Movement) bool {
	return r.Count > mostRefusals && higher(rankOf(m), r.Highest) == r.Highest
}
