package check

import (
	"maps"
	"slices"

	"harbor.example/audit/guest"
	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

// checkAged holds an anchor that restarted from a summary to the log that it was given.
func (a *audit) checkAged() {
	aged := a.Aged
	if aged == nil || aged.Summary == nil {
		return
	}
	a.count("summaries")
	for i, entry := range aged.Given {
		if i >= len(aged.Served) || aged.Served[i].Link(a.chain) != entry.Link(a.chain) {
			a.violate(Summaries, "the anchor no longer serves entry %d, though it keeps its whole log", i)
			return
		}
	}
	log := spec.NewLog(&a.Genesis)
	for _, entry := range aged.Served {
		log.Add(entry)
	}
	if s := aged.Status; s.Fork != log.Fork || s.Checkpoint.Hash != log.Checkpoint.Hash() || s.Registrations.Posted != log.Posted {
		a.violate(Summaries, "after a restart from its summary the anchor says %+v, which its log does not give", s)
	}
	if flaw := a.summaryFlaw(aged, log); flaw != "" {
		a.violate(Summaries, "the summary %s", flaw)
	}
	if b := aged.Bridge; b == nil || b.Len >= uint64(len(aged.Served)) || b.Hash != aged.Served[b.Len].Prev ||
		!spec.Verify(log.Key(), b.Digest(a.chain, *aged.Summary), b.Signature) {
		a.violate(Summaries, "no signed bridge joins the log's first entries to the summary")
	}
}

func (a *audit) summaryFlaw(aged *record.Aged, log *spec.Log) string {
	s, newest := *aged.Summary, aged.Served[len(aged.Served)-1]
	var fold spec.Fold
	switch {
	case s.Last.Proof == nil || s.Last.Index > newest.Index || s.Last.Link(a.chain) != aged.Served[s.Last.Index].Link(a.chain):
		return "does not end at a proof of the log"
	case s.Last.Proof.Carrying:
		return "ends in a carry"
	case s.Last.Proof.Tip.Seq+spec.SummaryBatches > log.Checkpoint.Tip.Seq || s.Last.Time+uint64(spec.SummaryAge.Milliseconds()) > newest.Time:
		return "is too young"
	case guest.Unmarshal(s.Fold, &fold) != nil || !a.foldIsTrue(fold, aged.Served[:s.Last.Index+1]):
		return "is not what the log adds up to"
	case !spec.Verify(log.Key(), s.Digest(a.chain), s.Signature):
		return "is not signed by the anchor"
	}
	return ""
}

func (a *audit) foldIsTrue(fold spec.Fold, entries []spec.Entry) bool {
	log, opening := spec.NewLog(&a.Genesis), a.Genesis.Header()
	cursor := entries[len(entries)-1].Proof.SetCursor
	nonces, waiting := map[spec.Hash]uint64{}, fold.Posted
	for _, entry := range entries {
		fork := log.Fork
		switch log.Add(entry); {
		case log.Fork > fork:
			opening = log.ForkBlock(log.Terms)
		case entry.Registration == nil:
		case log.Posted <= cursor:
			nonces[entry.Registration.Key]++
		case len(waiting) == 0 || waiting[0].Registration != *entry.Registration || waiting[0].DueEpoch != log.Epoch+1:
			return false
		default:
			waiting = waiting[1:]
		}
	}
	stakes, named := log.Stakes(cursor), map[spec.Hash]bool{}
	for _, p := range fold.Posted {
		named[p.Registration.Key] = true
	}
	maps.DeleteFunc(log.Unstarted, func(key spec.Hash, _ bool) bool { return stakes[key] == 0 && !named[key] })
	if !listsAll(fold.Unstarted, log.Unstarted) || !listsAll(fold.Removed, log.Removed) || !slices.Equal(fold.Tokens, log.Tokens) {
		return false
	}
	records := map[spec.Hash]spec.Hash{}
	for _, listed := range fold.Records {
		records[listed.Key] = listed.Record
	}
	if !maps.Equal(records, log.Records) {
		return false
	}
	for _, v := range fold.Base.Staked {
		if stakes[v.Key] != v.Stake || nonces[v.Key] != v.NextNonce {
			return false
		}
		delete(stakes, v.Key)
	}
	maps.DeleteFunc(stakes, func(_ spec.Hash, stake uint64) bool { return stake == 0 })
	return len(stakes)+len(waiting) == 0 && fold.Fork.Block == opening && fold.Base.Cursor == cursor && fold.Base.CursorHash == log.CursorHash(cursor)
}

func listsAll(list []spec.Hash, keys map[spec.Hash]bool) bool {
	listed := map[spec.Hash]bool{}
	for _, key := range list {
		listed[key] = true
	}
	return maps.Equal(listed, keys)
}
