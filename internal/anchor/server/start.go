package server

import (
	"crypto/rand"
	"errors"
	"net/http"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/intake"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/keys"
)

const (
	startPoll = 50 * time.Millisecond
	// startPatience is how long a request waits for the anchor to begin signing. It outlasts an ordinary roll call.
	startPatience = 5 * time.Second
)

var errSecondHistory = errors.New("this log is a second history: over a third of the stake holds other entries that this key signed. " +
	"Stop any other anchor with the key, move the data folder away and start again, and the validators will hand their log back")

// A start holds the anchor back from signing.
type start struct {
	roll *authority.RollCall
	// rollID is new at each start, and never changes after it.
	rollID chain.Hash
	alone  bool
	begins chain.Time
	// listening is when the anchor started, or last got an entry back.
	listening, warned time.Time
	over              bool
	// ahead is the oldest summary received that lies past the log, and aheadSince is when the first came.
	ahead      *anchor.Summary
	aheadSince time.Time
}

func newRollID() (id chain.Hash) {
	_, _ = rand.Read(id[:]) // documented never to fail
	return id
}

func (s *start) waiting(now chain.Time) string {
	switch {
	case s.over:
		return ""
	case now < s.begins:
		return "the genesis time, " + time.UnixMilli(int64(s.begins)).UTC().Format(time.RFC3339)
	}
	return "the validators to confirm that its log is not an old copy"
}

func (s *service) endWaiting(now chain.Time) {
	start, log := &s.start, s.authority.Log()
	if log.Len() > 0 {
		start.begins = 0 // a chain that has begun goes on
	}
	if start.over || start.ahead != nil || now < start.begins || (!start.alone && !start.roll.Complete(time.Since(start.listening))) {
		return
	}
	start.over = true
	close(s.signing)
	s.log.Info("anchor is signing", "entries", log.Len(), "fork", log.Fork(), "checkpoint", log.Checkpoint().Height)
}

func (s *service) sayWhyWaiting(now chain.Time) {
	if start := &s.start; time.Since(start.listening) > startPatience && time.Since(start.warned) > time.Minute {
		start.warned = time.Now()
		s.log.Warn("the anchor signs nothing yet", "waiting_for", start.waiting(now), "entries", s.authority.Log().Len())
	}
}

func (s *service) isSigning() bool {
	select {
	case <-s.signing:
		return true
	default:
		return false
	}
}

// onceSigning spares a caller the refusal during an ordinary roll call.
func (s *server) onceSigning(handle handler) handler {
	return func(r *http.Request) (any, error) {
		if !s.isSigning() {
			_ = wait.ForOr(r.Context(), startPatience, s.signing)
		}
		return handle(r)
	}
}

func readHolding(q *query) (h remote.Holding) {
	h.Len = q.number("from", 0)
	q.hex("after", &h.Hash)
	q.hex("reader", &h.Reader)
	q.hex("roll", &h.Roll)
	q.hex("signature", &h.Signature)
	return h
}

// check refuses a reader whose log is not a part of this one.
func (s *server) check(r *http.Request, h *remote.Holding) (held anchor.Prefix, err error) {
	log := s.latest.Load().log
	if h.Len > log.Len() {
		return held, api.Refuse(api.CodeAheadOfLog, "asked for entry %d of a log of %d: is this another chain's anchor, or did it lose its disk?", h.Len, log.Len())
	}
	if h.Hash.IsZero() {
		return held, nil
	}
	hash, err := s.hashAt(r, log, h.Len)
	if err == nil && h.Hash != hash {
		err = api.Refuse(api.CodeOtherHistory, "the anchor's first %d entries are not the reader's: it is another chain's, or has signed a second history", h.Len)
	}
	return anchor.Prefix{Len: h.Len, Hash: hash}, err
}

// signedByValidator keeps outsiders from answering for a validator, and from filling the roll.
func (s *server) signedByValidator(a *authority.Authority, h *remote.Holding) bool {
	return stakeOf(a, h.Reader) > 0 && keys.Verifier{}.Verify(h.Claim(s.chainID))
}

// answerRoll counts a reader that check has passed. It reports false if that one must first hear of this roll call.
func (s *server) answerRoll(h *remote.Holding) bool {
	if s.isSigning() || h.Hash.IsZero() || h.Signature == (chain.Signature{}) {
		return true
	}
	if h.Roll != s.start.rollID {
		return false
	}
	_ = s.evenWaiting(func(a *authority.Authority, now chain.Time) error { // a failure stops the server
		if s.signedByValidator(a, h) {
			s.start.roll.Agrees(h.Reader)
		}
		return s.tick(now)
	})
	return true
}

// postLog needs no token, since only the anchor's own signature makes an entry count.
func (s *server) postLog(r *http.Request) (any, error) {
	q := query{request: r}
	holding := readHolding(&q)
	if q.err != nil {
		return nil, q.err
	}
	metered := s.handBacks.Meter(intake.ClientOf(r), r.Body)
	defer metered.Release()
	body, err := readBody(metered, remote.MaxPageBytes)
	if err != nil {
		return nil, err
	}
	var page remote.Page
	if err := pageDecoder.Unmarshal(body, &page); err != nil {
		return nil, api.Refuse(api.CodeBadRequest, "want a page of entries in CBOR: %v", err)
	}
	// A forged page is refused before it can take the lock.
	if n := len(page.Entries); n > 0 {
		if err := page.Entries[n-1].Verify(s.chainID, s.genesis.Anchor, keys.Verifier{}); err != nil {
			return nil, api.Refuse(api.CodeBadRequest, "%v", err)
		}
	}
	if page.Summary != nil {
		if err := page.Summary.Verify(s.chainID, s.genesis.Anchor, keys.Verifier{}); err != nil {
			return nil, api.Refuse(api.CodeBadRequest, "%v", err)
		}
	}
	var back remote.HandedBack
	err = s.evenWaiting(func(a *authority.Authority, _ chain.Time) error {
		err := s.takeBack(a, &holding, page)
		back.Entries = a.Log().Len()
		return err
	})
	return back, err
}

// pageDecoder's limit stops a small body from swelling in memory.
var pageDecoder = must.Get(cbor.DecOptions{MaxArrayElements: remote.MaxPage}.DecMode())

func (s *server) takeBack(a *authority.Authority, h *remote.Holding, page remote.Page) (err error) {
	added := 0
	if page.Summary != nil && page.Summary.Len() > a.Log().Len() {
		err = s.consider(page.Summary)
	} else {
		added, err = a.TakeBack(page.Entries)
	}
	switch {
	case errors.Is(err, anchor.ErrDiverged):
		s.metrics.otherHistories.Inc()
		if s.signedByValidator(a, h) && s.start.roll.Differs(h.Reader) {
			s.closed = true
			return errSecondHistory
		}
		return api.Refuse(api.CodeOtherHistory, "%v", err)
	case errors.Is(err, authority.ErrStorage):
		return err
	case err != nil:
		return api.Refuse(api.CodeBadRequest, "%v", err)
	case added > 0:
		s.start.listening = time.Now()
		s.metrics.takenBack.Add(float64(added))
		s.log.Warn("the disk lacked entries that the anchor had signed, and a reader handed them back", "added", added, "entries", a.Log().Len())
	}
	return nil
}
