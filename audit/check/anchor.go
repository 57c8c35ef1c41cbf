package check

import (
	"sort"
	"time"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

// moment is the anchor's state from an entry on, which was written between Absent and Seen.
type moment struct {
	spec.Terms
	Absent, Seen record.Time
	interval     record.Time
	// epochs are the present one's length and the rule's value, which differ just after a change.
	epochs   [2]record.Time
	protocol int
}

type anchorView struct {
	log     *spec.Log
	moments []moment // one for each entry
	proofs  []moment
	resets  []moment // resets[f-1] opened fork f
}

// checkAnchor holds the log to the anchor's rules, the third promise among them.
func (a *audit) checkAnchor() {
	a.log = spec.NewLog(&a.Genesis)
	link := a.chain
	nonces := map[spec.Hash]uint64{}
	var epochStart *record.Entry
	var runsFrom, registered, proved uint64
	for i, entry := range a.Log {
		key := a.log.Key()
		if h := entry.Handover(); h != nil {
			a.checkHandover(i, h)
			key = h.Key
		}
		if entry.Index != uint64(i) || entry.Prev != link || !spec.Verify(key, entry.Digest(a.chain), entry.Signature) {
			a.violate(Interface, "entry %d of the anchor's log is not signed and chained", i)
		}
		a.checkRuleStep(i, entry)
		link = entry.Link(a.chain)
		before := a.log.Terms
		if entry.Started != nil && !a.log.Unstarted[*entry.Started] && !a.replacesRecord(entry) {
			a.violate(Interface, "entry %d records the first start of a key that was not waiting for one", i)
		}
		if entry.Registration != nil && a.log.Removed[entry.Registration.Key] {
			a.violate(Registrations, "entry %d registers a key that was removed", i)
		}
		stillUnstarted := entry.Registration != nil && a.log.Unstarted[entry.Registration.Key]
		a.log.Add(entry.Entry)
		now := moment{a.log.Terms, entry.Absent, entry.Seen, millis(a.log.IntervalInForce()), [2]record.Time{millis(a.log.EpochLength()), millis(a.log.EpochInForce())}, a.log.Protocol()}
		a.moments = append(a.moments, now)
		switch {
		case entry.Registration != nil:
			r := entry.Registration
			if r.Nonce != nonces[r.Key] || (!r.Imposed() && (spec.Forgeable(r.Key) || !spec.Verify(r.Key, r.Digest(a.chain), r.Signature))) {
				a.violate(Registrations, "entry %d is a forged or replayed registration", i)
			}
			if _, founder := a.Genesis.Stakes[r.Key]; entry.New && (founder || r.Nonce > 0) && !stillUnstarted { // no run is old enough for a summary to forget a key
				a.violate(Registrations, "entry %d calls a key new that has had stake", i)
			}
			nonces[r.Key]++
			registered = entry.Time
			a.count("registrations")
		case entry.Proof != nil:
			a.checkAcceptedProof(i, *entry.Proof, before)
			a.proofs, proved = append(a.proofs, now), entry.Time
		case entry.Epoch != nil:
			if epochStart != nil && (now.Epoch != before.Epoch+1 || entry.Time < epochStart.Epoch.Ends ||
				entry.Time < runsFrom+uint64(a.log.LastEpochLength().Milliseconds())) {
				a.violate(Registrations, "entry %d starts epoch %d before epoch %d has run its time", i, now.Epoch, before.Epoch)
			}
			// An epoch that ran over for a proof moves no later deadline, but each registration keeps a whole epoch.
			if runsFrom = entry.Time; epochStart != nil && proved >= epochStart.Epoch.Ends && now.Fork == before.Fork {
				runsFrom = max(epochStart.Epoch.Ends, registered)
			}
			epochStart = &entry
		}
		if now.Fork > before.Fork {
			a.resets = append(a.resets, now)
		}
	}
}

func (a *audit) checkAcceptedProof(index int, header spec.Header, before spec.Terms) {
	a.count("anchored proofs")
	if header.Cursor < max(before.Overdue, before.Cutoff) {
		a.violate(Registrations, "entry %d accepts a proof with %d registrations when %d are past their deadline", index, header.Cursor, before.Overdue)
	}
	if header.Fork != before.Fork {
		a.violate(Registrations, "entry %d accepts a proof of fork %d when fork %d is required", index, header.Fork, before.Fork)
	}
	if header.Cursor > before.Posted || header.Cursor < before.Checkpoint.Cursor {
		a.violate(Registrations, "entry %d moves the cursor from %d to %d, with %d posted", index, before.Checkpoint.Cursor, header.Cursor, before.Posted)
	}
	if header.Height <= before.Checkpoint.Height {
		a.violate(Finality, "entry %d moves the checkpoint back from height %d to %d", index, before.Checkpoint.Height, header.Height)
	}
}

// anchoredBy says whether this height can have been anchored by time t.
func (a *audit) anchoredBy(height uint64, t record.Time) bool {
	i := sort.Search(len(a.proofs), func(i int) bool { return a.proofs[i].Checkpoint.Height >= height })
	return height == 0 || i < len(a.proofs) && a.proofs[i].Absent <= t
}

// openedBy says whether the anchor can have required this fork by time t.
func (a *audit) openedBy(fork uint64, t record.Time) bool {
	return fork == 0 || fork <= uint64(len(a.resets)) && a.resets[fork-1].Absent <= t
}

func millis(d time.Duration) record.Time { return record.Time(d.Milliseconds()) }

// momentsIn lists the states that the anchor was seen in between two times, or else its first.
func (a *audit) momentsIn(from, to record.Time) []moment {
	seenBy := func(t record.Time) int {
		return max(1, sort.Search(len(a.moments), func(i int) bool { return a.moments[i].Seen > t }))
	}
	return a.moments[seenBy(from)-1 : seenBy(to)]
}

// termsAt is the anchor's state as the recorder knew it at time t.
func (a *audit) termsAt(t record.Time) spec.Terms {
	if i := sort.Search(len(a.moments), func(i int) bool { return a.moments[i].Seen > t }); i > 0 {
		return a.moments[i-1].Terms
	}
	return spec.Terms{}
}
