package service

import (
	"errors"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
)

// entriesAtOnce nearly always holds a proof.
const entriesAtOnce = 16

// HasCode reports that an error is a refusal with a code.
func HasCode(err error, code api.Code) bool {
	refusal, ok := errors.AsType[*api.Error](err)
	return ok && refusal.Code == code
}

func (v *View) atShelf(read func() error) error {
	return v.gate(func() error {
		switch err := read(); {
		case errors.Is(err, authority.ErrLost):
			return api.Refuse(api.CodeGone, "%v", err)
		case err != nil:
			v.cfg.Log.Error("can't read the old log", "cause", err)
			return api.Refuse(api.CodeInternal, "the anchor can't read that part of its log: %v", err)
		}
		return nil
	})
}

func goneIfDamaged(err error) error {
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == api.CodeInternal {
		return api.Refuse(api.CodeGone, "%s", refusal.Message)
	}
	return err
}

// entries returns up to limit entries from an index that is not past the end of the log.
func (v *View) entries(from uint64, limit int) (entries []anchor.Entry, err error) {
	if from >= v.log.First() || limit == 0 {
		return v.log.Entries(from, limit), nil
	}
	err = v.atShelf(func() (err error) {
		entries, err = v.shelf.Entries(from, limit, v.log.Len())
		return err
	})
	return entries, err
}

// hashAt is the log's HashAt for any count up to its length.
func (v *View) hashAt(count uint64) (hash chain.Hash, err error) {
	if count == 0 || count >= v.log.First() {
		return v.shelf.HashAt(v.log, count)
	}
	err = v.atShelf(func() (err error) {
		hash, err = v.shelf.HashAt(v.log, count)
		return err
	})
	return hash, err
}

// OldRegistration finds one that a summary stands for.
func (v *View) OldRegistration(seq uint64) (record *remote.Record, err error) {
	err = v.atShelf(func() error {
		entry, due, err := v.shelf.Registration(seq, v.log.Len())
		if err != nil {
			return err
		}
		if due.Number == 0 { // it was posted in the present epoch
			due = anchor.Epoch{Number: v.log.Epochs(), Ends: v.log.Epoch().Ends.Add(v.log.NextEpochLength())}
		}
		record = &remote.Record{Posted: remote.Posted{Seq: seq, DueEpoch: due.Number, Deadline: due.Ends, Anchored: true}, Registration: *entry.Registration, Copied: true}
		return nil
	})
	return record, err
}

// FirstProof lets a wallet learn that a block of an ended fork was anchored, after nodes have pruned it.
// Heights and seqs never fall from one accepted proof to the next. Its not_found counts only after Fresh.
// One that a retired key signed is reissued, since nobody takes that key's word any more.
func (v *View) FirstProof(height chain.Height, seq uint64) (*anchor.Entry, error) {
	first, err := v.firstProof(0, v.log.Len(), func(block *chain.Header) bool { return block.Height >= height && block.Tip.Seq >= seq })
	switch {
	case err != nil:
		return nil, err
	case first == nil:
		return nil, api.Refuse(api.CodeNotFound, "no accepted proof has reached block %d and batch %d", height, seq)
	case first.Index < v.log.HandedOverAt():
		return first.Reissued(v.log.ChainID(), v.key), nil
	}
	return first, nil
}

func (v *View) firstProof(low, high uint64, reaches func(*chain.Header) bool) (first *anchor.Entry, _ error) {
	for low < high {
		middle := low + (high-low)/2
		entry, err := v.nextProof(middle, high)
		switch {
		case HasCode(err, api.CodeGone) && v.log.HandedOverAt() > 0:
			// The receipts in a gap have no other way left to be proved, so the first proof after it must do.
			if before, err := v.firstProof(low, middle, reaches); before != nil || err != nil {
				return before, err
			}
			if low = v.lostBefore; low <= middle {
				low = max(v.log.First(), middle+1)
			}
		case err != nil:
			return nil, err
		case entry == nil:
			high = middle
		case reaches(entry.Proof):
			first, high = entry, middle
		default:
			low = entry.Index + 1
		}
	}
	return first, nil
}

// nextProof returns nil if no entry from one index to before another holds a proof.
func (v *View) nextProof(from, below uint64) (*anchor.Entry, error) {
	for from < below {
		entries, err := v.entries(from, int(min(entriesAtOnce, below-from)))
		if err != nil || len(entries) == 0 {
			return nil, err
		}
		for i := range entries {
			if entries[i].Proof != nil {
				return &entries[i], nil
			}
		}
		from += uint64(len(entries))
	}
	return nil, nil
}
