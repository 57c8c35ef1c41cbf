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
	signers, err := s.verify(&page)
	if err != nil {
		return nil, api.Refuse(api.CodeBadRequest, "%v", err)
	}
	var back remote.HandedBack
	err = s.evenWaiting(func(a *authority.Authority, _ chain.Time) error {
		if page.Refill {
			err := s.refill(page.Entries)
			back = remote.HandedBack{Entries: a.Log().Len(), LostBefore: a.LostBefore()}
			return err
		}
		if page.Newest != nil {
			s.start.roll.Show(&page.Newest.Proof, signers)
		}
		err := s.takeBack(&holding, &page)
		back = remote.HandedBack{Entries: a.Log().Len(), WantsSummary: s.wantsSummary(page.First)}
		return err
	})
	return back, err
}

func (s *server) verify(page *remote.HandBack) (signers *chain.Set, err error) {
	if page.Newest != nil {
		signers, err = page.Newest.Check(s.chainID, s.genesis.Anchor, keys.Verifier{})
	}
	if n := len(page.Entries); n > 0 && err == nil {
		err = page.Entries[n-1].Verify(s.chainID, s.genesis.Anchor, keys.Verifier{})
	}
	if page.Joined != nil && err == nil {
		err = page.Joined.Verify(s.chainID, s.genesis.Anchor, keys.Verifier{})
	}
	if page.Summary != nil && err == nil {
		err = page.Summary.Verify(s.chainID, s.genesis.Anchor, keys.Verifier{})
		page.First = page.Summary.Last.Index
	}
	return signers, err
}

// noteOffer takes a signed holding that may be longer than the log.
func (s *server) noteOffer(h *remote.Holding) {
	if s.isSigning() {
		return
	}
	_ = s.evenWaiting(func(*authority.Authority, chain.Time) error { // a failure stops the server
		if s.start.roll.IsValidator(h.Reader) {
			s.start.offers[h.Reader] = offer{s.start.offers[h.Reader].first, h.Len, time.Now()}
		}
		return nil
	})
}

func (s *server) takeBack(h *remote.Holding, page *remote.HandBack) error {
	start := &s.start
	byValidator := start.roll.IsValidator(h.Reader)
	if byValidator {
		start.offers[h.Reader], start.shown[h.Reader] = offer{page.First, h.Len, time.Now()}, history{page.Lineage, h.Len}
	}
	s.noteJoiner(h.Reader, page.Joined)
	err := s.take(page)
	if err == nil && page.Notice != nil && !start.over && h.Len <= s.authority.Log().Len() {
		err = s.authority.Inherit(page.Notice)
	}
	switch {
	case errors.Is(err, anchor.ErrDiverged):
		s.metrics.otherHistories.Inc()
		if (byValidator && start.roll.Differs(h.Reader)) || (start.over && start.alone && start.roll.Lacks()) {
			s.closed = true
			return s.authority.Condemn()
		}
		return api.Refuse(api.CodeOtherHistory, "%v", err)
	case err != nil && !errors.Is(err, authority.ErrStorage) && !errors.Is(err, errListening):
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
