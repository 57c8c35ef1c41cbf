package anchor

import (
	"errors"

	"harbor.example/kestrel/chain"
)

// A Waiver is the anchor's word to one reader that a restore lost the end of its log, that
// a quorum has gone on without those entries, and that the reader's checkpoint is still anchored.
type Waiver struct {
	// Next is the anchor's entry in place of the first that was lost.
	Next Entry `json:"next"`
	// Footing is the hash of the anchor's own, at the fork and cursor of the reader's.
	Footing   chain.Hash      `json:"footing"`
	Signature chain.Signature `json:"signature"`
	// Handovers lead to the key that signed.
	Handovers []chain.Handover `json:"handovers,omitempty"`
}

// A Footing is what a node's blocks rest on: so many entries of its log, which give a fork block and some registrations.
// Another history gives the same if it has missed the same deadline, or was sent a lost registration again.
type Footing struct {
	Entries uint64     `json:"entries"`
	Fork    chain.Fork `json:"fork"`
	Cursor  uint64     `json:"cursor"`
	// Hash covers that block and those registrations. It is zero if the log does not hold both.
	Hash chain.Hash `json:"hash"`
}

// Footing returns that of blocks up to a fork and a cursor.
func (l *Log) Footing(fork chain.Fork, cursor uint64) Footing {
	f := Footing{Entries: l.LenWith(l.Opening(min(fork, l.Fork())).Index, cursor), Fork: fork, Cursor: cursor}
	if block, held := l.ForkBlock(fork); (held || fork == 0) && cursor >= l.FirstCursor() && cursor <= l.Registrations() {
		f.Hash = chain.Digest("kestrel/footing/v1", []chain.Hash{block.Hash(), l.CursorHash(cursor)})
	}
	return f
}

// Needs counts the entries that can't be dropped for those of a history whose footing has a hash.
func (f Footing) Needs(other chain.Hash) uint64 {
	if f.Hash == other && !other.IsZero() {
		return 0
	}
	return f.Entries
}

func (w *Waiver) digest(chainID, held chain.Hash, checkpoint chain.Header) chain.Hash {
	return chain.Digest("kestrel/anchor-waiver/v2", []chain.Hash{chainID, held, checkpoint.Hash(), w.Next.Hash(chainID), w.Footing})
}

// SignWaiver signs one for the log with a hash and a checkpoint.
func (l *Log) SignWaiver(key chain.Signer, held chain.Hash, checkpoint chain.Header, next Entry, footing chain.Hash) *Waiver {
	w := &Waiver{Next: next, Footing: footing, Handovers: l.Keys().Handovers}
	w.Signature = key.Sign(w.digest(l.chainID, held, checkpoint))
	return w
}

// CheckWaiver checks that one is for this very log, and leaves it the entries that it needs. It may take a reset away,
// since no validator signs for a reset until a quorum has saved it, and a restore loses no such reset.
func (l *Log) CheckWaiver(v chain.Verifier, w *Waiver, needs uint64) error {
	_, err := l.Keys().Signers(v, w.Handovers, w.digest(l.chainID, l.head, l.Checkpoint()), w.Signature)
	switch kept := w.Next.Index; {
	case err != nil:
		return errors.New("the waiver is not signed by this chain's anchor for this log")
	case kept <= l.First() || kept >= l.Len() || w.Next.Prev != l.HashAt(kept):
		return errors.New("the waiver's entry does not follow one that is held here")
	case kept < needs:
		return errors.New("blocks that are held here rest on the entries that the anchor has lost")
	}
	return nil
}
