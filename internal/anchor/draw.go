package anchor

import "harbor.example/kestrel/chain"

// Rota draws the turns at a height, among the set after the first cursor registrations.
// The fork and the cursor must not be past the log's.
func (l *Log) Rota(fork chain.Fork, cursor uint64, height chain.Height) chain.Rota {
	return l.SetAt(cursor).Draw(l.Seed(fork, cursor), height)
}

// Seed covers the anchor's signatures on the entry that opened a fork, and on the last of the first
// cursor registrations. Nobody in that set knew both when choosing a key or a stake.
func (l *Log) Seed(fork chain.Fork, cursor uint64) chain.Hash {
	return chain.Digest("kestrel/draw/v1", []chain.Hash{l.terms(fork).Seed, l.lastOf(cursor).Seed})
}
