package chain

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
)

const (
	// ReplayEntries begin a replay's batch, and count toward no limit.
	ReplayEntries = 4
	// leastReplay is what a replay's batch may hold however small max_batch is. It is a second's worth for a holder that keeps up.
	leastReplay = 20_000
)

// ReplayLimit is the most payments that a replay's batch may hold.
func ReplayLimit(maxBatch int) int { return max(maxBatch, leastReplay) }

// LargestReplay is the most entries that it may have.
func LargestReplay(maxBatch int) int { return ReplayEntries + ReplayLimit(maxBatch) }

// Fees are the part of the ledger's rules that a replay restates.
type Fees struct {
	Account      Key
	Fee, Opening uint64
}

// Fees returns that part.
func (r LedgerRules) Fees() Fees { return Fees{r.FeeAccount, r.Fee, r.OpeningFee} }

// WithFees returns the rules with that part replaced.
func (r LedgerRules) WithFees(f Fees) LedgerRules {
	r.FeeAccount, r.Fee, r.OpeningFee = f.Account, f.Fee, f.Opening
	return r
}

// A Replay is what a replay's batch says of itself, so that it executes without the orphans.
type Replay struct {
	Fees Fees
	// Forced says that some entry fails though it is covered. All that fail in the batch had then failed before.
	Forced bool
	// Arrears are as the batch leaves them.
	Arrears Arrears
	// KeepsOpen says that no open arrears make room for them.
	KeepsOpen bool
}

// Entries returns those that begin the batch. Each has the form of a failed payment of 0 between zero keys, so a reader
// that knows no better credits nobody. The fields, big-endian and padded with zeros, take the place of their signatures.
func (r *Replay) Entries() (body []byte) {
	var packed [ReplayEntries * len(Signature{})]byte
	if _, err := binary.Encode(packed[:], binary.BigEndian, r); err != nil {
		panic(err)
	}
	for i := range ReplayEntries {
		entry := Payment{Nonce: SpareNonce(SpareOwed, uint64(i)), Reference: r.Arrears.Last.Seq, Signature: Signature(packed[i*len(Signature{}):])}
		body = AppendEntry(body, &entry, Failed)
	}
	return body
}

// IsReplay reports whether an entry is one of those that begin a replay's batch.
func (p *Payment) IsReplay() bool {
	t, _ := p.Spare()
	return t == SpareOwed
}

// SaysForced reports whether an entry is the first of a replay's batch that is Forced.
func (p *Payment) SaysForced() bool {
	return p.Nonce == SpareNonce(SpareOwed, 0) && p.Signature[binary.Size(Fees{})] != 0
}

// Replays reports whether the batch is a replay's.
func (b *Batch) Replays() bool { return b.Len() > 0 && new(b.Payment(0)).IsReplay() }

// FirstSigned returns how many entries come before a batch's payments.
func (b *Batch) FirstSigned() int {
	if b.Replays() {
		return min(ReplayEntries, b.Len())
	}
	return 0
}

// ReadReplay reads the first entries of a replay's body, which may end after them.
func ReadReplay(body []byte) (*Replay, error) {
	r, packed, b := new(Replay), []byte{}, Batch{Body: body}
	for i := range min(b.Len(), ReplayEntries) {
		packed = append(packed, new(b.Payment(i)).Signature[:]...)
	}
	if _, err := binary.Decode(packed, binary.BigEndian, r); err != nil || !bytes.HasPrefix(body, r.Entries()) || (!r.Arrears.isSound() && !r.Arrears.IsCensus()) {
		return nil, errors.New("the entries that begin its replay are malformed")
	}
	return r, nil
}

// Replay is ReadReplay for a batch that Replays. It holds the entries to the header.
func (b *Batch) Replay() (*Replay, error) {
	r, err := ReadReplay(b.Body)
	if err != nil {
		return nil, err
	}
	if a := &r.Arrears; a.Last != (Moment{b.Header.Seq, b.Header.Time}) || a.Came.Seq > a.Last.Seq || a.Came.Time > a.Last.Time {
		return nil, errors.New("its arrears are another batch's")
	}
	return r, nil
}

// Restate returns the book after a replay's batch that charges other fees than those in force. One amendment before the
// batch and one after it repeat the number of the last change, so readers find each batch's fees as they always have.
func (b *RuleBook) Restate(batch Moment, fees Fees) *RuleBook {
	next, last := *b, b.Last()
	restated := last.Change
	restated.Rules = restated.Rules.WithFees(fees)
	if n := len(b.Amendments); n > 1 && last.Seq == batch.Seq-1 && b.Amendments[n-2].Change == restated {
		next.Amendments = slices.Clip(b.Amendments[:n-1])
	} else {
		next.Amendments = append(slices.Clip(b.Amendments), Amendment{batch.Seq - 1, batch.Time, restated})
	}
	next.Amendments = append(next.Amendments, Amendment{batch.Seq, batch.Time, last.Change})
	return &next
}

// Restates reports whether the amendment at an index is a replay's, and so makes no change.
func (all Amendments) Restates(i int) bool {
	return all[i].Change.Number == 0 || (i > 0 && all[i].Change.Number == all[i-1].Change.Number)
}

// InForceAt is At, but for what a replay has restated.
func (b *RuleBook) InForceAt(seq uint64) LedgerRules {
	for i, a := range slices.Backward(b.Amendments) {
		if a.Seq < seq && !b.Amendments.Restates(i) {
			return a.Change.Rules
		}
	}
	return b.First
}
