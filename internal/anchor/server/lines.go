package server

import (
	"bufio"
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/service"
	"harbor.example/kestrel/internal/base/intake"
)

// A line is a validator's call that never ends, as package remote describes it. Each member answers its own, and forwards none.
type line struct {
	*server
	w       http.ResponseWriter
	control *http.ResponseController
	// r ends with the line.
	r *http.Request
	// reader only chooses the simulated lag. signer is the key of the last holding that was checked.
	reader, signer chain.Key

	wantsEntries atomic.Bool
	ping         atomic.Uint64
	woken        chan struct{}
}

func (s *server) serveLine(w http.ResponseWriter, r *http.Request) {
	ctx, end := context.WithCancel(r.Context())
	defer end()
	l := &line{server: s, w: w, control: http.NewResponseController(w), r: r.WithContext(ctx), woken: make(chan struct{}, 1)}
	w.Header().Set("Connection", "close")
	_ = l.control.EnableFullDuplex() // HTTP/2 needs no leave
	stopReading := func() { _ = l.control.SetReadDeadline(time.Now()) }
	defer stopReading() // or the server would wait for the end of the body
	q := query{request: r}
	if q.hex("reader", &l.reader); q.err != nil {
		writeError(w, q.err)
		return
	}
	hold, err := s.requests.Take(intake.ClientOf(r), 1)
	if s.metrics.count(r.Pattern, err); err != nil {
		writeError(w, err)
		return
	}
	defer hold.Release()
	beginAnswer(w)
	w.Header().Set("Content-Type", remote.CBORType)
	listened := make(chan struct{})
	go func() { l.listen(); end(); close(listened) }()
	l.tell()
	end()
	stopReading()
	<-listened
}

// listen returns at the first frame that is bad or late.
func (l *line) listen() {
	ctx, pace := l.r.Context(), rate.NewLimiter(2*rate.Every(remote.SayEvery), int(time.Second/remote.SayEvery))
	for frames := bufio.NewReaderSize(l.r.Body, remote.MaxSaidBytes); pace.Wait(ctx) == nil; {
		var said remote.Said
		if l.control.SetReadDeadline(time.Now().Add(3*remote.PingEvery)) != nil || ctx.Err() != nil ||
			remote.ReadFrame(frames, remote.MaxSaidBytes, &said) != nil {
			return
		}
		if said.Ping != 0 {
			l.ping.Store(said.Ping)
		}
		if l.wantsEntries.Swap(said.WantsEntries) != said.WantsEntries || said.Ping != 0 {
			select {
			case l.woken <- struct{}{}:
			default:
			}
		}
		if said.Holding != nil && !l.take(said.Holding) {
			return
		}
		if said.Trip > 0 && l.signer != (chain.Key{}) {
			l.distances.note(l.signer, said.Trip)
		}
	}
}

// take reports false for a forged holding. It checks none that comes after a quorum's, which a third of them do.
func (l *line) take(held *remote.Holding) bool {
	log := l.latest.Load().Log()
	if held.Reader == l.signer && max(held.Noted, held.Kept) <= log.Checkpoint().Height {
		return true
	}
	if !l.isSigned(held) {
		return false
	}
	if l.signer = held.Reader; l.reign.Load().leads() {
		l.await(l.r.Context(), service.CallPatience, func(v *view) bool { return v.Leads || !l.reign.Load().leads() })
		_ = l.acknowledge(l.r, held) // the reader's poll meets any refusal too
	}
	return true
}

// tell takes no lock, so a member that is busy still says that it is there.
func (l *line) tell() {
	var last remote.Told
	var next uint64
	var spoke time.Time
	due := time.NewTimer(0)
	defer due.Stop()
	for ctx := l.r.Context(); ctx.Err() == nil; {
		reign, v, member := l.reign.Load(), l.latest.Load(), l.group.Status()
		told := remote.Told{
			Signs: v.Stage.Signs(), Leads: reign.leads(), Led: reign.Leader != group.Seat{},
			Reign: remote.Reign{member.Group.Number, member.Term}, Pong: l.ping.Swap(0),
		}
		rest, news := remote.BeatEvery-time.Since(spoke), (<-chan struct{})(nil)
		if length := v.Log().Len(); !l.wantsEntries.Load() || next == 0 || next > length {
			next = length - min(length, newsRepeated)
		}
		if l.wantsEntries.Load() {
			var hidden time.Duration
			told.Entries, hidden = v.News(l.reader, next)
			rest, news = min(rest, hidden), v.stale
		}
		if rest <= 0 || told.Pong != 0 || told.Leads != last.Leads || told.Led != last.Led || told.Reign != last.Reign {
			if extendDeadline(l.w); remote.WriteFrame(l.w, told) != nil || l.control.Flush() != nil {
				return
			}
			if last, spoke = told, time.Now(); len(told.Entries) > 0 {
				next = told.Entries[len(told.Entries)-1].Index + 1
			}
			continue
		}
		due.Reset(rest)
		select {
		case <-ctx.Done():
		case <-due.C:
		case <-news:
		case <-l.woken:
		case <-reign.over.Done():
		}
	}
}

// newsRepeated is how many old entries a line starts with, since the member that sent them before may have failed.
const newsRepeated = 4
