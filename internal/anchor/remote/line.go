package remote

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"slices"
	"time"

	"harbor.example/kestrel/internal/base/wait"
)

const (
	// linePatience is how long a line may bring nothing. A gateway that awaits the end of a request's body never lets one open.
	linePatience = 3 * time.Second
	// The rest between two tries at a line doubles from the first to the last.
	firstRest, lastRest = 100 * time.Millisecond, 10 * time.Second
	// tripsKept is how many round trips the shortest is taken from, since the others have waited somewhere.
	tripsKept = 8
)

// A line is the one to a member. The lock of its Lines guards it.
type line struct {
	*Lines
	*member
	woken chan struct{}
	lineState
}

// A lineState ends with its call.
type lineState struct {
	// told is the last frame, which came at toldAt.
	told   Told
	toldAt time.Time
	trips  []time.Duration
	// said is the last holding that was sent, and saidIn the reign of the leader that it was sent to.
	said   *Holding
	saidIn Reign
	pinged time.Time
	ping   uint64
	wants  bool
}

func (l *line) wake() {
	select {
	case l.woken <- struct{}{}:
	default:
	}
}

func (l *line) trip() time.Duration {
	if len(l.trips) == 0 {
		return linePatience
	}
	return slices.Min(l.trips)
}

func (l *line) distance() time.Duration {
	if l == l.source {
		return l.trip() - nearerBy
	}
	return l.trip()
}

func (l *line) keepOpen(ctx context.Context) {
	for rest := firstRest; ctx.Err() == nil; _ = wait.For(ctx, wait.Jitter(rest)) {
		if !l.cfg.Wanted() {
			rest = BeatEvery
			continue
		}
		l.call(ctx)
		l.noteLine(false)
		l.mu.Lock()
		if rest = min(2*rest, lastRest); len(l.trips) > 1 { // it has lasted a while
			rest = firstRest
		}
		l.lineState = lineState{}
		l.review()
		l.mu.Unlock()
	}
}

func (l *line) call(ctx context.Context) {
	if l.client.vet(ctx, l.member) != nil {
		return
	}
	ctx, end := context.WithCancel(ctx)
	defer end()
	silence := time.AfterFunc(linePatience, end)
	defer silence.Stop()
	body, sayings := io.Pipe()
	context.AfterFunc(ctx, func() { body.CloseWithError(ctx.Err()); sayings.Close() })
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, l.url+LinePath+"?reader="+l.client.reader.String(), body)
	if err != nil {
		return
	}
	answer, err := l.client.members.http.Do(request)
	if err != nil {
		return
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return
	}
	ended := make(chan struct{})
	go func() { l.keepSaying(ctx, sayings); end(); close(ended) }()
	defer func() { end(); <-ended }()
	for frames := bufio.NewReader(answer.Body); ; silence.Reset(linePatience) {
		var told Told
		if ReadFrame(frames, MaxPageBytes, &told) != nil || l.client.doubt(l.member) != nil {
			return
		}
		l.take(told)
	}
}

func (l *line) take(told Told) {
	l.hear()
	if l.noteLine(true); len(told.Entries) > 0 {
		l.cfg.Entries(told.Entries)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if told.Pong != 0 && told.Pong == l.ping {
		l.trips = append(l.trips[max(len(l.trips)+1-tripsKept, 0):], time.Since(l.pinged))
	}
	l.told, l.toldAt = told, time.Now()
	l.review()
}

func (l *line) keepSaying(ctx context.Context, to io.Writer) {
	pings := time.NewTicker(PingEvery)
	defer pings.Stop()
	for isPing := true; l.cfg.Wanted(); {
		if said, isNews := l.next(isPing); isNews && (WriteFrame(to, said) != nil || wait.For(ctx, SayEvery) != nil) {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-l.woken:
			isPing = false
		case <-pings.C:
			isPing = true
		}
	}
}

// next gives a leader each new holding, and any other member only one.
func (l *line) next(isPing bool) (said Said, isNews bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if isPing {
		l.ping, l.pinged = l.ping+1, time.Now()
		if said.Ping = l.ping; len(l.trips) > 0 {
			said.Trip = l.trip()
		}
	}
	if l.told.Leads && (l.said != l.newest || l.saidIn != l.told.Reign) {
		said.Holding, l.saidIn = l.newest, l.told.Reign
	} else if l.said == nil {
		said.Holding = l.newest
	}
	if said.Holding != nil {
		l.said = said.Holding
	}
	said.WantsEntries = l == l.source
	isNews = isPing || said.Holding != nil || said.WantsEntries != l.wants
	l.wants = said.WantsEntries
	return said, isNews
}
