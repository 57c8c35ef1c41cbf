package anchor

import (
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
)

// A Head is the anchor's word that its log had Len entries, the last with this
// Hash, at some moment after it was shown Challenge.
type Head struct {
	Challenge chain.Hash      `json:"challenge"`
	Len       uint64          `json:"len"`
	Hash      chain.Hash      `json:"hash"`
	Signature chain.Signature `json:"signature"`
	// Handovers lead to the key that signed.
	Handovers []chain.Handover `json:"handovers,omitempty"`
}

// Digest is what the anchor signs.
func (h *Head) Digest(chainID chain.Hash) chain.Hash {
	return chain.Digest("kestrel/anchor-head/v1", []chain.Hash{chainID, h.Challenge, h.Hash}, h.Len)
}

// SignHead answers a challenge with the log's length.
func (l *Log) SignHead(key chain.Signer, challenge chain.Hash) Head {
	head := Head{Challenge: challenge, Len: l.Len(), Hash: l.head, Handovers: l.Keys().Handovers}
	head.Signature = key.Sign(head.Digest(l.chainID))
	return head
}

// CheckHead checks that the anchor signed head in reply to challenge. CheckFresh
// then says whether it is of this log.
func (l *Log) CheckHead(v chain.Verifier, head Head, challenge chain.Hash) error {
	if head.Challenge != challenge {
		return errors.New("head answers another challenge")
	}
	if _, err := l.Keys().Signers(v, head.Handovers, head.Digest(l.chainID), head.Signature); err != nil {
		return fmt.Errorf("head is %w", err)
	}
	return nil
}

// CheckFresh is Agrees for a head whose challenge was sent when the log had
// held entries. An anchor that now has fewer has lost some that it signed.
func (l *Log) CheckFresh(head Head, held uint64) error {
	if head.Len < held {
		return fmt.Errorf("%w (it has %d entries, and had signed %d)", ErrDiverged, head.Len, held)
	}
	return l.Agrees(head)
}

// Contradicts reports whether some key of the anchor signed e in place of an entry of this log.
func (l *Log) Contradicts(v chain.Verifier, e *Entry) bool {
	if e.Index+1 < l.First() || e.Index >= l.Len() || e.IsReissued() || e.Hash(l.chainID) == l.HashAt(e.Index+1) {
		return false
	}
	_, err := l.Keys().SignerOf(v, e)
	return err == nil
}

// Agrees checks that a head ends a prefix of this log. Each entry's hash covers
// all before it, so one comparison is enough. ErrGap means: read on, and ask again.
func (l *Log) Agrees(head Head) error {
	if head.Len > l.Len() {
		return fmt.Errorf("%w: the head has %d, the log %d", ErrGap, head.Len, l.Len())
	}
	if head.Len < l.First() {
		return fmt.Errorf("%w: it is held from entry %d, not %d", ErrSummarized, l.First(), head.Len)
	}
	if head.Hash != l.HashAt(head.Len) {
		return fmt.Errorf("%w (its first %d entries are not those held here)", ErrDiverged, head.Len)
	}
	return nil
}
