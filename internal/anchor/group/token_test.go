package group

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
)

// Anyone may be listening at a member's address, and could make validators' tokens from the hash.
func TestNoHelloShowsTheTokensHash(t *testing.T) {
	hash, now := chain.Hash{7}, time.Unix(1e9, 0)
	m, _, err := Open(Config{
		Name: NameOf(0), Roster: Roster{Version: 1, Seats: []Seat{seatOf(0), seatOf(1), seatOf(2)}}, Token: hash,
		Dir: disk.NewMemory(), Rand: rand.New(rand.NewPCG(1, 2)), Log: slog.New(slog.DiscardHandler),
	}, new(toy), now)
	must.Pass(t, err)
	now = now.Add(time.Second)
	m.now = now
	m.contacts.hear(now, NameOf(1), &hello{Stamp: stamp{Life: 1}, Echo: m.contacts.stampAt(now), Token: m.tokenMark()})
	m.contacts.hear(now, NameOf(2), &hello{Stamp: stamp{Life: 2}, Echo: m.contacts.stampAt(now), Token: hash})
	m.greet()
	sent := map[string]chain.Hash{}
	for _, msg := range m.out.Messages {
		sent[msg.To] = msg.Hello.Token
	}
	if len(sent) != 2 || sent[NameOf(1)] == hash || sent[NameOf(2)] == hash {
		t.Errorf("the hellos have %v", sent)
	}
	for _, row := range m.Status().Members {
		if row.OtherToken != (row.Name == NameOf(2)) {
			t.Errorf("%s is said to have another token: %t", row.Name, row.OtherToken)
		}
	}
}
