package spec

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"maps"
	"slices"
	"time"
)

// Closing ends a chain at a block.
type Closing struct {
	Cause string `json:"cause"`
	Block Header `json:"block"`
}

// Payout is all of an account of a closed chain, or gives back a deposit.
type Payout struct {
	ID      string `json:"id"`
	Account Hash   `json:"account"`
	To      Hash   `json:"to"`
	Deposit string `json:"deposit"`
	Amount  uint64 `json:"amount,string"`
}

// ClosingID is that of the entry that closes a chain.
func (e Entry) ClosingID(chain Hash) Hash {
	return H("kestrel/closing/v1", []Hash{chain, sha256.Sum256(e.Fact.Body)})
}

// ClaimHash is what a controller signs to have its account paid out.
func ClaimHash(chain, closing, account, to Hash) Hash {
	return H("kestrel/claim/v1", []Hash{chain, closing, account, to})
}

func bodyOf[T any](e Entry, kind string) *T {
	if e.Fact == nil || e.Fact.Kind != kind {
		return nil
	}
	body := new(T)
	_ = json.Unmarshal(e.Fact.Body, body) // a malformed one matches nothing
	return body
}

// Closing is nil for any other entry.
func (e Entry) Closing() *Closing { return bodyOf[Closing](e, "closed") }

// Payout is nil for any other entry.
func (e Entry) Payout() *Payout { return bodyOf[Payout](e, "payout") }

// CloseAfter is how long money may stand still, or 0 for ever.
func (l *Log) CloseAfter() time.Duration {
	return inForce(l, "close_after", 7*24*time.Hour, time.ParseDuration)
}

// Worth is an account's balance and holds, less the claims on it that the ledger has yet to make.
func (l *Ledger) Worth(account Hash, logged []Movement) uint64 {
	own, index := maps.Clone(l.Records), slices.Index(l.Order, account)
	maps.DeleteFunc(own, func(key RecordKey, _ []byte) bool { return int(binary.BigEndian.Uint32(key[:])) != index })
	worth := l.Accounts[account].Balance + own.Held()
	for _, m := range l.Unmade(logged) {
		if m.Kind == Claim && ExitOf(m.To) == account {
			worth -= m.Amount
		}
	}
	return worth
}

// Unmade returns those of the log's movements that the ledger lacks.
func (l *Ledger) Unmade(logged []Movement) []Movement {
	return logged[min(l.Supply.Movements, uint64(len(logged))):]
}
