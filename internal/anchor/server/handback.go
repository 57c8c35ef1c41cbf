package server

import (
	"errors"
	"fmt"
	"net/http"
	"sort"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/intake"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
)

// pageDecoder's limit stops a small body from swelling in memory.
var pageDecoder = must.Get(cbor.DecOptions{MaxArrayElements: max(remote.MaxPage, chain.MaxSetSize)}.DecMode())

// errListening meets the first reader to come. It may hold a second history, which the validators will expose.
var errListening = api.Refuse(api.CodeNotReady, "the anchor takes no entry until it has heard more validators; send them again")

// postLog needs no token, since only the anchor's own signature makes an entry count.
func (s *server) postLog(r *http.Request) (any, error) {
	q := query{request: r}
	holding, at, size := readHolding(&q), q.number("at", 0), q.number("size", 0)
	if q.err != nil {
		return nil, q.err
	}
	if !s.isSigned(&holding) {
		if size > 0 {
			return nil, api.Refuse(api.CodeBadRequest, "a page in parts needs its reader's signature")
		}
		holding = remote.Holding{}
	}
	s.noteOffer(&holding)
	body, release, err := s.uploads.read(intake.ClientOf(r), holding.Reader, r.Body, at, size)
	if body == nil {
		return remote.HandedBack{}, err
	}
	defer release()
	if s.checks.Enter(r.Context(), intake.ClientOf(r).Source) != nil {
		return nil, errStopping
	}
	defer s.checks.Leave()
	var page remote.HandBack
	if err := pageDecoder.Unmarshal(body, &page); err != nil {
		return nil, api.Refuse(api.CodeBadRequest, "want a page of entries in CBOR: %v", err)
	}
	// A forged page is refused before it can take the lock.
	sets, err := s.verify(&page)
	if err != nil {
		return nil, api.Refuse(api.CodeBadRequest, "%v", err)
	}
	var back remote.HandedBack
	next := s.replacement(r, &holding, &page)
	err = s.evenWaiting(func(a *authority.Authority, now chain.Time) error {
		if page.Refill {
			err := s.refill(page.Entries)
			back = remote.HandedBack{Entries: a.Log().Len(), LostBefore: a.LostBefore()}
			return err
		}
		s.noteSets(holding.Reader, &page, sets)
		if next != nil && s.start.over && !s.start.alone {
			err := s.passLostReset(now)
			back = remote.HandedBack{Entries: a.Log().Len(), Waiver: a.Log().SignWaiver(s.key, holding.Hash, s.checkpointOf(&page), *next, footingFor(a.Log(), &page))}
			return err
		}
		// A later final block shows that the chain has gone on from this log.
		late := s.isLatecomer(&holding, &page, next)
		err := s.takeBack(&holding, &page, late && a.Log().Checkpoint().Height > s.checkpointOf(&page).Height)
		back = remote.HandedBack{Entries: a.Log().Len(), WantsSummary: s.wantsSummary(page.First)}
		if late && err != nil && refusalOf(err).Code == api.CodeOtherHistory {
			if roll := s.start.roll; holding.Roll == s.start.rollID && roll.IsValidator(holding.Reader) {
				roll.Agrees(holding.Reader)
			}
			back.Roll, err = &s.start.rollID, nil
		}
		return err
	})
	return back, err
}

// pageSets are those of a page's newest proof and of its reset, each nil if it has none.
type pageSets struct{ newest, reset *chain.Set }

func (s *server) verify(page *remote.HandBack) (sets pageSets, err error) {
	if page.Newest != nil {
		sets.newest, err = page.Newest.Check(s.chainID, s.genesis.Anchor, keys.Verifier{})
	}
	if n := len(page.Entries); n > 0 && err == nil {
		err = page.Entries[n-1].Verify(s.chainID, s.genesis.Anchor, keys.Verifier{})
	}
	if page.Reset != nil && err == nil {
		sets.reset, err = page.Reset.Check(s.chainID, s.genesis.Anchor, keys.Verifier{})
	}
	if page.Summary != nil && err == nil {
		err = page.Summary.Verify(s.chainID, s.genesis.Anchor, keys.Verifier{})
		page.First = page.Summary.Last.Index
	}
	return sets, err
}

func (s *server) noteSets(reader chain.Key, page *remote.HandBack, sets pageSets) {
	roll := s.start.roll
	if page.Newest != nil {
		roll.Show(&page.Newest.Proof, sets.newest, page.Lineage)
	}
	if page.Reset != nil {
		roll.ShowReset(page.Reset)
	}
	for _, set := range []*chain.Set{sets.newest, sets.reset} {
		if set != nil && !s.start.over {
			roll.Name(reader, set)
		}
	}
}

// noteOffer takes a signed holding that may be longer than the log.
func (s *server) noteOffer(h *remote.Holding) {
	if s.isSigning() {
		return
	}
	_ = s.evenWaiting(func(a *authority.Authority, _ chain.Time) error { // a failure stops the server
		if s.start.roll.IsValidator(h.Reader) {
			s.start.offers[h.Reader] = offer{s.start.offers[h.Reader].first, h.Len, time.Now()}
		}
		if h.Len > a.Log().Len() {
			s.start.roll.HoldsMore(h.Reader)
		}
		return nil
	})
}

func (s *server) takeBack(h *remote.Holding, page *remote.HandBack, leftBehind bool) error {
	start := &s.start
	byValidator := start.roll.IsValidator(h.Reader)
	if byValidator {
		start.offers[h.Reader], start.shown[h.Reader] = offer{page.First, h.Len, time.Now()}, history{page.Lineage, h.Len}
	}
	err := s.take(page)
	if err == nil && page.Notice != nil && !start.over && h.Len <= s.authority.Log().Len() {
		err = s.authority.Inherit(page.Notice)
	}
	switch {
	case errors.Is(err, anchor.ErrDiverged):
		s.metrics.otherHistories.Inc()
		if (byValidator && start.roll.Differs(h.Reader, leftBehind)) || (start.over && start.alone && start.roll.Lacks()) {
			s.closed = true
			return s.authority.Condemn()
		}
		return api.Refuse(api.CodeOtherHistory, "%v", err)
	case errors.Is(err, errListening):
		start.offers[anyReader] = offer{0, max(start.offers[anyReader].end, h.Len), time.Now()}
		return err
	case err != nil && !errors.Is(err, authority.ErrStorage):
		return api.Refuse(api.CodeBadRequest, "%v", err)
	default:
		return err
	}
}

func (s *server) take(page *remote.HandBack) error {
	start, log := &s.start, s.authority.Log()
	isAhead := page.Summary != nil && page.Summary.Len() > log.Len()
	switch newest := page.Newest; {
	case start.over && (isAhead || (newest != nil && newest.Proof.Index >= log.Len() && page.First > log.Len())):
		return fmt.Errorf("%w (it signs from %d entries, and the reader holds only later ones)", anchor.ErrDiverged, log.Len())
	case isAhead:
		return s.consider(page.Summary)
	case start.over || len(page.Entries) == 0:
	case log.Contradicts(keys.Verifier{}, &page.Entries[0]) || (page.Entries[0].Index == log.Len() && page.Entries[0].Prev != log.Hash()):
		return fmt.Errorf("entry %d: %w", page.Entries[0].Index, anchor.ErrDiverged)
	case page.Entries[len(page.Entries)-1].Index < log.Len():
	case !s.hasHeardEnough(s.hasShown):
		return errListening
	default:
		lineage := log.LineageWith(page.Entries)
		page.Entries = page.Entries[:sort.Search(len(page.Entries), func(i int) bool { return s.isGivenUp(lineage, page.Entries[i].Index+1) })]
		if len(page.Entries) == 0 {
			return errGivenUp
		}
	}
	added, err := s.authority.TakeBack(page.Entries)
	if added > 0 {
		start.listening, start.takenBack = time.Now(), start.takenBack+added
		s.metrics.takenBack.Add(float64(added))
		s.log.Warn("the disk lacked entries that the anchor had signed, and a reader handed them back", "added", added, "entries", log.Len())
	}
	return err
}
