package server

import (
	"errors"
	"math"
	"net/http"
	"sort"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/wait"
)

// linger is how long a waiting reader's answer stays open after a registration or a start.
// Without it a flood would cost one answer a reader for every disk sync.
const linger = 50 * time.Millisecond

func (s *server) getLog(r *http.Request) (any, error) {
	var hold time.Duration
	q := query{request: r}
	held, limit := readHolding(&q), min(q.number("limit", remote.MaxPage), remote.MaxPage)
	summarized := q.number("summary", math.MaxUint64)
	q.parse("wait", func(text string) (err error) {
		hold, err = remote.ParseDuration(text, remote.MaxWait)
		return err
	})
	if q.err != nil {
		return nil, q.err
	}
	prefix, err := s.check(r, &held)
	if err != nil {
		return nil, err
	}
	giveUp, isNode := time.Now().Add(hold), s.isSigned(&held)
	if isNode && !s.isSigning() {
		if held.Roll != s.start.rollID {
			return remote.Page{Entries: []anchor.Entry{}, Roll: &s.start.rollID}, nil
		}
		if err := s.answerRoll(&held); err != nil {
			return nil, err
		}
	}
	if isNode {
		s.readers.note(&held)
	}
	// A node takes nothing from a log that may yet prove to be a second history, or to end at a gap.
	if isNode && !s.isSigning() {
		if _ = wait.ForOr(r.Context(), min(hold, answerEvery), s.signing); !s.isSigning() {
			return remote.Page{Entries: []anchor.Entry{}, Roll: &s.start.rollID}, nil
		}
	}
	for r.Context().Err() == nil {
		latest, none := s.latest.Load(), remote.Page{Entries: []anchor.Entry{}}
		if isNode {
			s.countNote(latest, &held)
		}
		if held.Len == 0 && summarized == 0 && latest.summary != nil {
			return s.withSummary(none, latest, prefix, 0), nil
		}
		rest, err := s.entries(r, latest.log, held.Len, int(limit))
		if err != nil && isNode && !errors.Is(err, errStopping) {
			none.Gap = true
			return s.withSummary(none, latest, prefix, summarized), nil
		} else if err != nil {
			return nil, err
		}
		visible, next := reveal(rest, latest.faults.Lag[held.Reader], s.clock.now())
		notice, hidden := latest.noticeFor(&held, held.Len+uint64(len(visible)), chain.TimeOf(s.clock.now()))
		if !isNode {
			notice, hidden = nil, remote.MaxWait
		}
		left := time.Until(giveUp)
		if next <= 0 || left <= 0 || notice != nil {
			page := remote.Page{Entries: visible, Notice: notice, LostBefore: latest.lostBefore, Roll: latest.rollFor(&held, len(visible))}
			return s.withSummary(page, latest, prefix, summarized), nil
		}
		_ = wait.ForOr(r.Context(), min(next, left, hidden), latest.stale)
	}
	if isNode {
		s.readers.hangUp(held.Reader)
	}
	return nil, errStopping
}

// reveal returns the entries that a reader with this lag can see by now, and
// how much longer it should wait before it is answered.
func reveal(entries []anchor.Entry, lag time.Duration, now time.Time) (visible []anchor.Entry, hold time.Duration) {
	if len(entries) == 0 {
		return entries, remote.MaxWait
	}
	until := func(i int) time.Duration {
		left := time.UnixMilli(int64(entries[i].Time)).Add(lag).Sub(now)
		return min(left, lag) // the clock may have been set back
	}
	visible = entries[:sort.Search(len(entries), func(i int) bool { return until(i) > 0 })]
	// A proof or a deadline ends the lingering.
	hold = until(0) + linger
	for i := range entries {
		if entries[i].Registration == nil && entries[i].Started == nil {
			return visible, min(hold, until(i))
		}
	}
	return visible, hold
}

// getHead signs at once and delays only the answer. So a lagged reader learns
// nothing early, and yet the head is newer than its challenge.
func (s *server) getHead(r *http.Request) (any, error) {
	var reader chain.Key
	q := query{request: r}
	challenge := q.challenge()
	q.hex("reader", &reader)
	if q.err != nil {
		return nil, q.err
	}
	var head anchor.Head
	if err := s.with(func(a *authority.Authority, _ chain.Time) error {
		head = a.Head(challenge)
		return nil
	}); err != nil {
		return nil, err
	}
	for signed := time.Now(); r.Context().Err() == nil; {
		latest := s.latest.Load()
		left := latest.faults.Lag[reader] - time.Since(signed)
		if left <= 0 {
			return head, nil
		}
		_ = wait.ForOr(r.Context(), left, latest.stale)
	}
	return nil, errStopping
}
