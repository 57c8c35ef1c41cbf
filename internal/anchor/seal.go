package anchor

import (
	"harbor.example/kestrel/chain"
)

// Seal links entries to the end of the log and signs them. The log stays as it
// is, so that its writer can save them before anyone sees them.
func (l *Log) Seal(key chain.Signer, now chain.Time, entries []Entry) {
	l.SealAfter(l.Whole(), key, now, entries)
}

// SealAfter is Seal for entries that follow a prefix.
func (l *Log) SealAfter(after Prefix, key chain.Signer, now chain.Time, entries []Entry) {
	index, prev := after.Len, after.Hash
	for i := range entries {
		e := &entries[i]
		e.Index, e.Prev, e.Time = index+uint64(i), prev, now
		digest := e.Digest(l.chainID)
		e.Signature = key.Sign(digest)
		prev = withSignature(digest, e.Signature)
	}
}

// Append adds what Seal has just signed. A reader calls Extend, which checks.
func (l *Log) Append(sealed []Entry) { l.fold(sealed) }
