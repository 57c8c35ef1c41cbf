package server

import (
	"crypto/rand"
	"net/http"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/keys"
)

const (
	startPoll = 50 * time.Millisecond
	// answerEvery keeps the answers to a roll call fresh, since peers may relay lost entries meanwhile.
	answerEvery = 500 * time.Millisecond
	// startPatience is how long a request waits for the anchor to begin signing. It outlasts an ordinary roll call.
	startPatience = 5 * time.Second
)

// A start holds the anchor back from signing.
type start struct {
	roll *authority.RollCall
	// rollID is new at each start, and never changes after it.
	rollID chain.Hash
	// alone lasts until a quorum is in touch.
	alone     bool
	listenFor time.Duration
	begins    chain.Time
	// listening is when the anchor began, or last got an entry back.
	began, listening, warned time.Time
	// answered is when a quorum had first been heard.
	answered time.Time
	over     bool
	// ahead is the oldest summary received that lies past the log.
	ahead     *anchor.Summary
	takenBack int
	offers    map[chain.Key]offer
	// namedHeard is when a quorum had first been heard of a set that its members have named.
	namedHeard time.Time
	// shown holds the validators that have handed something back, with the history that each holds.
	shown map[chain.Key]history
}

func newStart(cfg Config, a *authority.Authority) start {
	return start{
		roll: authority.NewRollCall(a, chain.TimeOf(cfg.wall())), rollID: newRollID(), alone: cfg.Alone, listenFor: cfg.ListenFor, begins: cfg.Genesis.Time,
		began: time.Now(), listening: time.Now(), offers: map[chain.Key]offer{}, shown: map[chain.Key]history{},
	}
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
	case s.ahead != nil || s.roll.Lacks():
		return "the validators to hand back the entries that its disk lacks"
	}
	return "the validators to confirm that its log is not an old copy, which takes over two-thirds of the stake, also of any set whose deadline has passed"
}

// goOnStarting skips a gap, and ends the wait, when their time has come.
func (s *service) goOnStarting(now chain.Time) error {
	if start := &s.start; start.namedHeard.IsZero() && start.roll.Named().Quorum(s.hasShown) {
		start.namedHeard = time.Now()
	}
	if start := &s.start; start.answered.IsZero() && s.hasHeardEnough(s.hasAnswered) {
		start.answered = time.Now()
	}
	if err := s.skipGap(); err != nil {
		return err
	}
	s.endWaiting(now)
	return nil
}

func (s *service) endWaiting(now chain.Time) {
	start, log := &s.start, s.authority.Log()
	if log.Len() > 0 {
		start.begins = 0 // a chain that has begun goes on
	}
	listened := time.Since(start.listening)
	lacks := start.roll.Lacks() || start.roll.LostReset() != nil || s.isHandingBack(anyReader)
	if start.ahead != nil || now < start.begins || time.Since(start.began) < start.listenFor || (lacks && s.isArriving()) {
		return
	}
	complete := start.roll.Complete(listened)
	if !complete && (!start.alone || listened < start.listenFor) {
		return
	}
	start.over, start.alone = true, !complete
	close(s.signing)
	s.log.Info("anchor is signing", "entries", log.Len(), "fork", log.Fork(), "checkpoint", log.Checkpoint().Height)
}

// endAlone brings the guards back once a quorum reads this log.
func (s *service) endAlone() {
	if set := s.latest.Load().signers; s.start.alone && set.IsQuorum(set.StakeOf(s.readers.isUp)) {
		s.start.alone = false
		s.log.Info("a quorum holds this log, so the anchor no longer signs alone")
	}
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
	h.Saved = q.number("saved", 0)
	h.Noted = chain.Height(q.number("noted", 0))
	h.Able = q.number("able", 0) > 0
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
		if !s.isSigning() && s.isSigned(h) {
			s.noteOffer(h)
		}
		return held, api.Refuse(api.CodeAheadOfLog, "asked for entry %d of a log of %d: is this another chain's anchor, or did it lose its disk?", h.Len, log.Len())
	}
	if h.Hash.IsZero() {
		return held, nil
	}
	hash, err := s.hashAt(r, log, h.Len)
	if err != nil && refusalOf(err).Code == api.CodeGone && s.isSigned(h) {
		return held, nil // it gets no bridge, and checks the summary's lineage instead
	}
	if err == nil && h.Hash != hash {
		err = api.Refuse(api.CodeOtherHistory, "the anchor's first %d entries are not the reader's: it is another chain's, or has signed a second history", h.Len)
	}
	return anchor.Prefix{Len: h.Len, Hash: hash}, err
}

// isSigned keeps outsiders from answering for a validator.
func (s *server) isSigned(h *remote.Holding) bool {
	return !h.Hash.IsZero() && h.Signature != (chain.Signature{}) && keys.Verifier{}.Verify(h.Claim(s.chainID))
}

// answerRoll counts a signed holding that check has passed, unless its reader has a notice to hand back first.
func (s *server) answerRoll(h *remote.Holding) error {
	return s.evenWaiting(func(a *authority.Authority, now chain.Time) error {
		if log := a.Log(); !s.start.over && h.Noted > s.start.roll.Noted() && h.Len > log.Opening(log.Fork()).Index {
			return api.Refuse(api.CodeAheadOfLog, "the anchor lacks its notice of block %d", h.Noted)
		}
		if s.start.roll.IsValidator(h.Reader) {
			s.start.roll.Agrees(h.Reader)
		}
		return s.tick(now)
	})
}

// rollFor holds a reader to its answer, unless so many more entries take it past the newest start's first.
func (latest *snapshot) rollFor(h *remote.Holding, more int) *chain.Hash {
	starts := latest.log.Lineage()
	if h.Roll.IsZero() || (latest.signs && len(starts.Within(h.Len+uint64(more))) == len(starts)) {
		return nil
	}
	return &h.Roll
}
