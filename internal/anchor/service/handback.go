package service

import (
	"errors"
	"fmt"
	"sort"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
)

// errListening meets the first reader to come. It may hold a second history, which the validators will expose.
var errListening = api.Refuse(api.CodeNotReady, "the anchor takes no entry until it has heard more validators; send them again")

// A HandBack is a page of the anchor's own log whose signatures are checked. It needs no token, since only those make it count.
type HandBack struct {
	remote.HandBack
	// from is zero unless the reader has signed it.
	from remote.Holding
	// newestSet and resetSet sign the blocks of Newest and Reset.
	newestSet, resetSet *chain.Set
	// signed names the key behind each part.
	signed struct{ newest, reset, entries, summary chain.Key }
}

// CheckHandBack needs no Service, so that a forged page never holds one up.
func CheckHandBack(g *chain.Genesis, chainID chain.Hash, v chain.Verifier, from remote.Holding, page remote.HandBack) (_ *HandBack, err error) {
	b := &HandBack{HandBack: page, from: from}
	keys, err := anchor.Keys{ChainID: chainID, First: g.Anchor}.Follow(v, page.Handovers)
	signerOf := func(e *anchor.Entry) (key chain.Key) {
		if err == nil {
			key, err = keys.SignerOf(v, e)
		}
		if err == nil && e.IsReissued() {
			err = fmt.Errorf("entry %d is of no log", e.Index)
		}
		return key
	}
	if page.Newest != nil {
		if b.signed.newest = signerOf(&page.Newest.Proof); err == nil {
			b.newestSet, err = page.Newest.Set()
		}
		if last := endOfRun(chainID, &page.Newest.Proof, page.SinceNewest); last != nil { // its signature covers the proof too
			b.signed.newest = signerOf(last)
		}
	}
	if n := len(page.Entries); n > 0 {
		b.signed.entries = signerOf(&page.Entries[n-1])
	}
	if page.Reset != nil {
		if b.signed.reset = signerOf(&page.Reset.Opening); err == nil {
			b.resetSet, err = page.Reset.Set()
		}
	}
	if page.Summary != nil && err == nil {
		b.signed.summary, err = page.Summary.Verify(anchor.Keys{ChainID: chainID, First: g.Anchor}, v)
		b.First = page.Summary.Last.Index
	}
	if err != nil {
		return nil, api.Refuse(api.CodeBadRequest, "%v", err)
	}
	return b, nil
}

// endOfRun returns the last of some entries, or nil unless each follows the one before, from a given one on.
func endOfRun(chainID chain.Hash, from *anchor.Entry, run []anchor.Entry) (last *anchor.Entry) {
	for i := range run {
		if run[i].Prev != from.Hash(chainID) {
			return nil
		}
		from, last = &run[i], &run[i]
	}
	return last
}

// A handing is a HandBack on its way through the leader.
type handing struct {
	*Service
	*HandBack
	done func(remote.HandedBack, error)
}

// HandBack takes what a reader holds and the log lacks, or lets the reader drop that. It must follow Fresh.
func (s *Service) HandBack(page *HandBack, done func(remote.HandedBack, error)) {
	h := &handing{s, page, done}
	first := h.takeEntries
	if page.Refill {
		first = h.refill
	}
	s.submit(func(err error) { done(remote.HandedBack{}, err) }, first)
}

func (h *handing) refill() (*command, step) {
	a := h.authority
	change, err := a.DraftRefill(h.now(), h.Entries)
	if err != nil {
		return h.refuse(err)
	}
	return commandFor(change), last(func() {
		if change != nil {
			if h.counts.TakenBack += uint64(len(change.Refill)); a.LostBefore() == 0 {
				h.log.Info("readers have handed back all the entries that a restore skipped")
			}
		}
		h.done(remote.HandedBack{Entries: a.Log().Len(), LostBefore: a.LostBefore()}, nil)
	})
}

func (h *handing) takeEntries() (*command, step) {
	if h.isOutranked(&h.from) {
		return h.refuse(errCalling)
	}
	if err := h.noteKeys(); err != nil {
		return h.refuse(fmt.Errorf("the page is %w", err))
	}
	call, log := h.turn.call, h.authority.Log()
	h.noteSets()
	h.discountRetired()
	late := h.latecomer()
	if change := h.draftOwed(late); change != nil {
		return commandFor(change), h.takeEntries
	}
	if h.earnsWaiver(late) {
		h.done(remote.HandedBack{Entries: log.Len(), Waiver: log.SignWaiver(h.authority.Key(), h.from.Hash, h.checkpoint(), *late.next, h.footing())}, nil)
		return nil, nil
	}
	if call.IsValidator(h.from.Reader) {
		call.offers[h.from.Reader], call.shown[h.from.Reader] = offer{h.First, h.from.Len, h.clock.Steady()}, history{h.Lineage, h.from.Len}
	}
	change, err := h.draftBack()
	switch {
	case errors.Is(err, anchor.ErrDiverged):
		return h.diverged(err, late)
	case errors.Is(err, errListening):
		call.offers[anyReader] = offer{0, max(call.offers[anyReader].end, h.from.Len), h.clock.Steady()}
		return h.refuse(err)
	case err != nil:
		return h.refuse(err)
	case change == nil:
		return nil, h.takeNotice
	}
	added := len(change.Back.Entries)
	call.listening, call.takenBack, h.counts.TakenBack = h.clock.Steady(), call.takenBack+added, h.counts.TakenBack+uint64(added)
	h.log.Warn("the disk lacked entries that the anchor had signed, and a reader handed them back", "added", added, "entries", log.Len()+uint64(added))
	return commandFor(change), h.takeNotice
}

func (h *handing) takeNotice() (*command, step) {
	if h.Notice == nil || h.state.Stage.Signs() || h.from.Len > h.Length() {
		return nil, h.takeCommit
	}
	change, err := h.authority.Proofs.DraftInherited(h.now(), h.Notice)
	if err != nil {
		return h.refuse(err)
	}
	return commandFor(change), h.takeCommit
}

func (h *handing) takeCommit() (*command, step) {
	answer := h.answer()
	accept := last(func() { h.done(answer, nil) })
	if h.Commit == nil || h.state.Stage.Signs() || h.from.Len > h.Length() {
		return nil, accept
	}
	change, err := h.authority.Proofs.DraftCommit(h.now(), h.Commit, h.authority.Log().Checkpoint())
	if err != nil {
		return h.refuse(err)
	}
	answer.Roll = new(h.state.Roll) // so it tells of no later commit, which it would have to hand back too
	return commandFor(change), accept
}

func (h *handing) answer() remote.HandedBack {
	return remote.HandedBack{Entries: h.authority.Log().Len(), WantsSummary: h.turn.call.wantsSummary(h.First)}
}

func (h *handing) refuse(err error) (*command, step) {
	if _, isRefusal := errors.AsType[*api.Error](err); !isRefusal {
		err = api.Refuse(api.CodeBadRequest, "%v", err)
	}
	h.done(remote.HandedBack{}, err)
	return nil, nil
}

// diverged decides which of two histories must give way.
func (h *handing) diverged(cause error, l latecomer) (*command, step) {
	call, log, reader := h.turn.call, h.authority.Log(), h.from.Reader
	h.counts.OtherHistories++
	late, dissent := h.answersLate(l), authority.Rival
	// A later final block shows that the chain has gone on from this log.
	if h.isOutvoted(l) || (late && log.Checkpoint().Height > h.checkpoint().Height) || h.noteWentOn() {
		dissent = authority.Late
	} else if l.answered {
		dissent = authority.PassedOver
	}
	isSecond := (call.IsValidator(reader) && call.Differs(reader, dissent)) || (h.state.Stage == Alone && call.Lacks())
	if isSecond && !h.isClosed() { // a closing says all by itself, whichever log holds it
		h.done(remote.HandedBack{}, authority.ErrSecondHistory)
		return &command{Change: h.authority.Draft(h.now()), Condemns: true}, nil
	}
	if !late {
		return h.refuse(api.Refuse(api.CodeOtherHistory, "%v", cause))
	}
	if h.from.Roll == h.state.Roll && call.IsValidator(reader) && !h.owesCommit(l) {
		call.count(&h.from)
	}
	answer := h.answer()
	answer.Roll = new(h.state.Roll)
	h.done(answer, nil)
	return nil, nil
}

func (h *handing) noteSets() {
	call, known := h.turn.call, h.knownKeys()
	if known.HasRetired(h.signed.newest) {
		h.newestSet = nil
	}
	if known.HasRetired(h.signed.reset) {
		h.resetSet = nil
	}
	if h.newestSet != nil {
		call.Show(&h.Newest.Proof, h.newestSet, h.Lineage)
	}
	if h.resetSet != nil {
		call.ShowReset(h.Reset)
	}
	for _, set := range []*chain.Set{h.newestSet, h.resetSet} {
		if set != nil && !h.state.Stage.Signs() {
			call.Name(h.from.Reader, set)
		}
	}
}

func (h *handing) draftBack() (*authority.Change, error) {
	log, signs, entries := h.authority.Log(), h.state.Stage.Signs(), h.Entries
	isAhead := h.Summary != nil && h.Summary.Len() > log.Len()
	switch {
	case signs && (isAhead || (h.newestSet != nil && h.Newest.Proof.Index >= log.Len() && h.First > log.Len())):
		return nil, fmt.Errorf("%w (it signs from %d entries, and the reader holds only later ones)", anchor.ErrDiverged, log.Len())
	case isAhead:
		return nil, h.turn.call.consider(h.Summary)
	case signs || len(entries) == 0:
	case log.Contradicts(h.cfg.Verifier, &entries[0]) || (entries[0].Index == log.Len() && entries[0].Prev != log.Hash()):
		return nil, fmt.Errorf("entry %d: %w", entries[0].Index, anchor.ErrDiverged)
	case entries[len(entries)-1].Index < log.Len():
	case !h.turn.call.hasHeardEnough(h.turn.call.hasShown):
		return nil, errListening
	default:
		lineage := log.LineageWith(entries)
		if entries = entries[:sort.Search(len(entries), func(i int) bool { return h.turn.call.isGivenUp(lineage, entries[i].Index+1) })]; len(entries) == 0 {
			return nil, errGivenUp
		}
	}
	return h.authority.DraftBack(h.now(), entries)
}
