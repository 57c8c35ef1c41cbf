package group

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
)

var verbose = flag.Bool("members", false, "print the members' logs")

const workEvery = 100 * time.Millisecond

// A world runs members on a simulated clock, network and disks, and checks what they apply.
type world struct {
	t      *testing.T
	rng    *rand.Rand
	now    time.Time
	events []timed
	hosts  []*host
	// oneWay is the delay of every link, and loss the share of messages that vanish or come twice.
	oneWay time.Duration
	loss   float64
	// streams, unless it is nil, makes each link a connection, which holds messages back in order and loses none.
	streams map[[2]*host][]inFlight
	// seen counts what has happened, so that a test can demand it.
	seen map[string]int

	// history holds each line that a trusted group has applied, and byGroup that of any group.
	history map[int]line
	byGroup map[ID]map[int]line
	length  int
	// trustFrom is the last group that was founded on too many old disks. Only it may lose what those before committed.
	trustFrom uint64
	// trustedRoster is the version that it was founded with.
	trustedRoster uint64
	// copied is the roster that a roll call would bring back.
	copied        Roster
	copiesNothing bool
	// longestPause is between two new lines.
	grew         time.Time
	longestPause time.Duration
}

type timed struct {
	at time.Time
	do func()
}

// A host is a machine.
type host struct {
	name   string
	roster Roster
	disks
	// backups holds earlier copies of the disks, and old says that one is in use.
	backups []disks
	old     bool

	process *process
	// Each lasts until the world heals it.
	frozen, deaf, mute, hung bool
	diskDelay, linkDelay     time.Duration
	stalledUntil             time.Time
	quorumTrip               time.Duration
}

type disks struct {
	dir   *disk.Memory
	lines []line
}

type process struct {
	member *Member
	store  *Store
	toy    *toy
	writes []Write
	tasks  []Task
	// saving and working say that the disk is busy with those.
	saving, working bool
	judged          ID
}

func seatOf(i int) Seat {
	return Seat{Name: NameOf(i), URL: fmt.Sprintf("http://host-%d:1", i+1), Votes: true}
}

// newWorld starts a group of some size, and has machines to spare.
func newWorld(t *testing.T, seed uint64, size int) *world {
	w := &world{
		t: t, rng: rand.New(rand.NewPCG(seed, 1)), now: time.Unix(1e9, 0), oneWay: 70 * time.Millisecond,
		seen: map[string]int{}, history: map[int]line{}, byGroup: map[ID]map[int]line{},
	}
	first := Alone()
	if size > 1 {
		first = Roster{Version: 1}
		for i := range size {
			first.Seats = append(first.Seats, seatOf(i))
		}
	}
	for i := range 6 {
		h := &host{name: seatOf(i).Name, disks: disks{dir: disk.NewMemory()}}
		if w.hosts = append(w.hosts, h); i < size {
			h.roster = first
			w.start(h)
		}
	}
	return w
}

func (w *world) after(d time.Duration, do func()) {
	at := w.now.Add(d)
	i, _ := slices.BinarySearchFunc(w.events, at, func(e timed, at time.Time) int { return cmp.Or(e.at.Compare(at), -1) })
	w.events = slices.Insert(w.events, i, timed{at, do})
}

func (w *world) run(d time.Duration) {
	end := w.now.Add(d)
	for len(w.events) > 0 && !w.events[0].at.After(end) {
		e := w.events[0]
		w.events, w.now = w.events[1:], e.at
		e.do()
	}
	w.now = end
}

func (w *world) await(what string, within time.Duration, done func() bool) {
	w.t.Helper()
	for end := w.now.Add(within); !done(); w.run(TickEvery) {
		if w.now.After(end) {
			w.failf("no %s within %v", what, within)
		}
	}
}

func (w *world) failf(format string, args ...any) {
	w.t.Helper()
	for _, h := range w.hosts {
		if p := h.process; p != nil {
			m, status := p.member, p.member.Status()
			w.t.Logf("%s: %s of %d, ticket %d, %d lines, waits for %q\n\tknows %v\n\t%v", h.name, status.Role, m.group.Number, m.ticket, len(p.toy.lines), status.Waiting, m.known, m.lineup)
		}
	}
	w.t.Fatalf("at %v: %s", w.now.Sub(time.Unix(1e9, 0)), fmt.Sprintf(format, args...))
}

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.rng.Int64N(int64(most-least)+1))
}

func (w *world) logOf(h *host) *slog.Logger {
	if !*verbose {
		return nil
	}
	return slog.New(slog.NewTextHandler(w.t.Output(), &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.Duration(h.name, w.now.Sub(time.Unix(1e9, 0)))
		}
		return a
	}}))
}

func (w *world) note(h *host, what string) {
	if w.seen[what]++; *verbose {
		w.logOf(h).Info("FAULT " + what)
	}
}

func (w *world) start(h *host) {
	if h.process != nil {
		return
	}
	p := &process{toy: &toy{world: w, host: h, lines: h.lines}}
	p.toy.Len, p.toy.Hash = len(h.lines), p.toy.hashAt(len(h.lines))
	cfg := Config{Name: h.name, Roster: h.roster, Dir: h.dir, Rand: rand.New(rand.NewPCG(w.rng.Uint64(), 2)), Log: w.logOf(h), Keep: 20}
	cfg.Condition = func() Condition { return Condition{QuorumTrip: h.quorumTrip} }
	var err error
	if p.member, p.store, err = Open(cfg, p.toy, w.now); err != nil {
		w.failf("%s: %v", h.name, err)
	}
	p.toy.port, h.process = p.member, p
	w.repeat(h, TickEvery, func() { p.member.Tick(w.now) })
	w.repeat(h, workEvery, p.toy.work)
}

func (w *world) repeat(h *host, every time.Duration, do func()) {
	w.on(h, w.between(every, every+time.Millisecond), func() {
		do()
		w.repeat(h, every, do)
	})
}

// on runs something in a host's present process, once that is not frozen, and then does what the member asks.
func (w *world) on(h *host, wait time.Duration, do func()) {
	p := h.process
	w.after(wait, func() {
		switch {
		case p == nil || h.process != p:
		case h.frozen:
			w.on(h, time.Second, do)
		case w.now.Before(h.stalledUntil):
			w.on(h, h.stalledUntil.Sub(w.now), do)
		default:
			do()
			w.serve(h)
		}
	})
}

func (w *world) serve(h *host) {
	p := h.process
	out := p.member.Output(w.now)
	w.judge(h)
	for _, msg := range out.Messages {
		w.send(h, msg)
	}
	p.writes, p.tasks = append(p.writes, out.Writes...), append(p.tasks, out.Tasks...)
	if count := len(p.writes); count > 0 && !p.saving {
		p.saving = true
		w.onDisk(h, h.diskDelay, func() {
			must.Do(p.store.Save(p.writes[:count]))
			p.writes, p.saving = p.writes[count:], false
			p.member.Saved(w.now, count)
		})
	}
	if count := len(p.tasks); count > 0 && !p.working {
		p.working = true
		w.onDisk(h, h.diskDelay, func() {
			for _, task := range p.tasks[:count] {
				result, err := task.Do(p.toy)
				if err != nil {
					w.failf("%s: %v", h.name, err)
				}
				p.member.Done(w.now, result)
			}
			p.tasks, p.working = p.tasks[count:], false
		})
	}
}

func (w *world) onDisk(h *host, delay time.Duration, do func()) {
	w.on(h, delay+w.between(0, 5*time.Millisecond), func() {
		if h.hung {
			w.onDisk(h, time.Second, do)
		} else {
			do()
		}
	})
}

func (w *world) hostOf(name string) *host {
	return w.hosts[slices.IndexFunc(w.hosts, func(h *host) bool { return h.name == name })]
}

func (w *world) send(from *host, msg Message) {
	to := w.hostOf(msg.To)
	if w.streams != nil {
		w.stream(from, to, msg)
		return
	}
	if from.mute || to.deaf || msg.URL != seatOf(slices.Index(w.hosts, to)).URL || w.rng.Float64() < w.loss {
		return
	}
	delay := w.oneWay + from.linkDelay + to.linkDelay
	w.on(to, delay, func() { to.process.member.Receive(w.now, msg) })
	if w.rng.Float64() < w.loss {
		w.after(w.between(0, 4*time.Second), func() { w.on(to, delay, func() { to.process.member.Receive(w.now, msg) }) })
	}
}

// judge excuses a new group from keeping what was committed, if its founders' good disks are no majority.
func (w *world) judge(h *host) {
	p, m := h.process, h.process.member
	if m.phase == seated && len(p.writes) == 0 && p.toy.Group == m.group && !p.toy.Owed && w.isTrusted(m.group) {
		h.old = false
	}
	if m.phase != founding || p.judged == m.group {
		return
	}
	p.judged = m.group
	w.seen["founding"]++
	isGood := func(name string) bool { return (name == h.name || m.called[name] != 0) && !w.hostOf(name).old }
	switch {
	case m.lineup.Roster.Version < w.copied.Version: // its roll call will stop it
	case m.known.IsMajority(isGood) && m.pending().IsMajority(isGood) && !w.missedRoster(m.known):
		if m.known.count(isGood) <= len(m.called) {
			w.seen["founding that survives an old disk"]++
		}
	default:
		w.note(h, "founding on old disks")
		w.trustFrom, w.trustedRoster, w.history, w.length = m.group.Number, m.lineup.Roster.Version, map[int]line{}, 0
	}
}

// missedRoster reports that the last group to be founded on old disks did not know of an earlier roster, which the
// validators had not copied yet. It is then undone by a log that has that roster, and that is still the old disks' doing.
func (w *world) missedRoster(known Roster) bool {
	return w.trustedRoster < known.Version && known.Version < w.trustFrom
}

func (w *world) isTrusted(id ID) bool { return id.Number >= w.trustFrom }

func (w *world) applied(id ID, l line) error {
	if w.byGroup[id] == nil {
		w.byGroup[id] = map[int]line{}
	}
	histories := []map[int]line{w.byGroup[id]}
	if w.isTrusted(id) {
		histories = append(histories, w.history)
		if l.Index >= w.length {
			w.length, w.longestPause, w.grew = l.Index+1, max(w.longestPause, w.now.Sub(w.grew)), w.now
		}
	}
	for _, history := range histories {
		if was, ok := history[l.Index]; ok && was != l {
			return fmt.Errorf("applied %+v where %+v was committed", l, was)
		}
		history[l.Index] = l
	}
	return nil
}

// kill ends a process, perhaps in the middle of a write.
func (w *world) kill(h *host) {
	if p := h.process; p != nil {
		h.dir.FailAfter(w.rng.IntN(4), errors.New("killed"))
		if !h.hung {
			_ = p.store.Save(p.writes)
		}
		h.disks, h.process, h.frozen = disks{h.dir.Clone(), p.toy.lines}, nil, false
	}
}

func (w *world) cutPower(h *host) {
	w.kill(h)
	h.dir = h.dir.Crash(w.rng)
}

func (w *world) backUp(h *host) {
	lines := h.lines
	if h.process != nil {
		lines = h.process.toy.lines
	}
	h.backups = append(h.backups, disks{h.dir.Clone(), slices.Clip(lines)})
}

func (w *world) putBack(h *host, backup disks) {
	w.kill(h)
	h.disks, h.old = disks{backup.dir.Clone(), backup.lines}, true
}

func (w *world) wipe(h *host) { w.putBack(h, disks{dir: disk.NewMemory()}) }

func (w *world) heal(h *host) {
	h.frozen, h.deaf, h.mute, h.hung, h.diskDelay, h.linkDelay = false, false, false, false, 0, 0
	w.start(h)
}

func (w *world) leader() *host {
	for _, h := range w.hosts {
		if p := h.process; p != nil && !h.frozen && p.toy.turn != 0 && !p.toy.Owed && p.member.isLeader() {
			return h
		}
	}
	return nil
}

// isWhole reports that every seat's member votes under one leader.
func (w *world) isWhole() bool {
	leader := w.leader()
	if leader == nil {
		return false
	}
	status := leader.process.member.Status()
	return !status.Changing && !slices.ContainsFunc(status.Members, func(row MemberStatus) bool {
		p := w.hostOf(row.Name).process
		return p == nil || !row.Role.Votes() || p.member.Status().Waiting != "" || p.member.group != status.Group
	})
}

// demandProgress ends a test: the group must be whole, go on, and hold all that was ever committed.
func (w *world) demandProgress() {
	w.t.Helper()
	w.await("whole group", time.Minute, w.isWhole)
	length := w.length
	w.await("progress", 20*time.Second, func() bool { return w.length > length+10 && w.isWhole() })
	length = w.length
	for _, seat := range w.leader().process.member.known.Seats {
		p := w.hostOf(seat.Name).process
		w.await("catching up by "+seat.Name, 20*time.Second, func() bool { return p.toy.Len >= length })
		for i, l := range p.toy.lines[:length] {
			if was, ok := w.history[i]; ok && was != l {
				w.failf("%s holds %+v where %+v was committed", seat.Name, l, was)
			}
		}
	}
}

// change tries a change of the roster until it shows.
func (w *world) change(what string, try func(*Member) error, done func(Roster) bool) {
	w.t.Helper()
	w.await(what, 20*time.Second, func() bool {
		leader := w.leader()
		if leader == nil {
			return false
		}
		if err := try(leader.process.member); err != nil && !errors.Is(err, ErrBusy) && !errors.Is(err, ErrNotLeader) {
			w.failf("%s: %v", what, err)
		}
		return done(leader.process.member.known) && !leader.process.member.Status().Changing
	})
}

func (w *world) add(i int) {
	w.t.Helper()
	seat := seatOf(i)
	w.start(w.hosts[i])
	w.change("seat for "+seat.Name, func(m *Member) error { return m.Add(seat.Name, seat.URL) }, func(r Roster) bool { return r.Seat(seat.Name) == seat })
}

func (w *world) remove(h *host) {
	w.t.Helper()
	w.change("removal of "+h.name, func(m *Member) error { return m.Remove(h.name) }, func(r Roster) bool { return !r.Has(h.name) })
}
