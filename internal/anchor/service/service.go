// Package service owns all that one member of the anchor decides: when the group may sign, what it takes back from
// validators, and what each caller is told. It is the Machine that package group replicates. It has no clock, socket
// or goroutine, so the simulator runs it.
//
// Only the leader decides. It drafts one command at a time from what has been applied, and no member signs or shows
// anything of that command until the group has committed it.
package service

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/anchor/keyring"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/release"
)

// Config is what a Service is built from.
type Config struct {
	Genesis *chain.Genesis
	// Keys holds the key of genesis, and any later ones.
	Keys     *keyring.Ring
	Verifier chain.Verifier
	// Members, if set, returns the group as this member hears it. It must not wait.
	Members func() []group.MemberStatus
	// Token is the operator's.
	Token string
	// Dir holds the published log.
	Dir    disk.Dir
	Memory Memory
	// Alone skips one roll call, and the wait for notices until a quorum is in touch. It is off because an old copy
	// of the log would then become a second history. Turn it on only as an operator's act: see journal/alone-as-one-act.md.
	Alone bool
	// ListenFor is how long a roll call listens for lost entries, though the anchor is alone or all the stake has
	// answered. The only set that an old copy knows may have gone back with it.
	ListenFor time.Duration
	// FirstProtocol is the version that a new chain starts on. The zero value is release.FirstProtocol.
	FirstProtocol release.Protocol
	// Period is for tests. The zero value is anchor.DefaultPeriod.
	Period anchor.Period
	Clock  Clock
	Log    *slog.Logger
}

// A Service is not safe for concurrent use. It calls each callback exactly once, from within one of its own methods.
type Service struct {
	*member
	enactor enactor
	counts  Counts
	view    *View
}

// A member is what a Service and its parts all know. Only the Service proposes commands and applies them.
type member struct {
	cfg       Config
	log       *slog.Logger
	clock     *steadyClock
	authority *authority.Authority
	port      group.Port

	state state
	// restored is when the group last set the state.
	restored time.Time
	// replaying lasts from then until it has given the roster. Meanwhile the state may be an earlier group's.
	replaying bool
	// turn is nil unless this member leads.
	turn    *turn
	seating seating
	notes   notes
	word    word
}

// Counts are of this process.
type Counts struct {
	// TakenBack counts the entries that readers handed back, and OtherHistories the times that one showed another log.
	TakenBack, OtherHistories uint64
}

// Open loads the published log. The service does nothing until it has a Port.
func Open(cfg Config) (*Service, error) {
	a, err := authority.LoadWith(cfg.Genesis, cfg.Keys, cfg.Verifier, cfg.Dir)
	if errors.Is(err, authority.ErrSecondHistory) || errors.Is(err, anchor.ErrTooOld) || errors.Is(err, authority.ErrNoSecret) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w; if the genesis file was edited, put the original back; if the log can't be mended, move the data folder away, put back the newest backup if there is one, and start again: the other members or the validators will hand back the rest", err)
	}
	a.SetPeriod(cmp.Or(cfg.Period, anchor.DefaultPeriod))
	a.StartOn(cfg.FirstProtocol)
	operator, err := a.Token(HashToken(cfg.Token), isYoung(cfg.Token))
	if err != nil {
		return nil, errors.Join(err, a.Close())
	}
	m := &member{cfg: cfg, log: cfg.Log, clock: newSteadyClock(cfg.Clock), authority: a}
	m.seating = seating{member: m, operator: operator, listed: listing{signedRoster: signedRoster{Roster: group.Alone()}}}
	m.notes = notes{member: m}
	s := &Service{member: m, enactor: enactor{m}}
	s.notes.recallReset()
	s.notes.recallClosing()
	s.notes.recallReach()
	if cfg.Alone {
		s.word.on = a.Log().Whole()
	}
	return s, nil
}

// Attach gives the service its group, which must have been opened on it.
func (s *Service) Attach(port group.Port) {
	s.port = port
	s.seating.learnRoster()
}

// Close ends any turn, and releases the log's files.
func (s *Service) Close() error {
	s.endTurn()
	return s.authority.Close()
}

// Authority returns the member's copy of the log, for reading only.
func (s *Service) Authority() *authority.Authority { return s.authority }

// isSigning reports that this member is in a group whose roll call has ended.
func (m *member) isSigning() bool { return m.state.Stage.Signs() && !m.replaying }

func (m *member) members() []group.MemberStatus {
	if m.cfg.Members == nil {
		return nil
	}
	return m.cfg.Members()
}

func (m *member) now() chain.Time { return chain.TimeOf(m.clock.date()) }

const (
	// callingTick is how often the waits of a roll call are looked at.
	callingTick = 50 * time.Millisecond
	// idleTick shows how long the wall clock has stayed where it is.
	idleTick = time.Second
)

// Tick does whatever time has made due, and returns the longest wait until the next. A new View may shorten that.
func (s *Service) Tick() time.Duration {
	s.spendWord()
	s.notes.keepReach()
	t := s.turn
	// A command in flight is dated by the clock as it is.
	if step := s.clock.dueStep(); step != 0 && (t == nil || t.inFlight == nil) {
		s.clock.move(step)
		s.authority.ClockSet(step)
		s.log.Warn("the clock was set; the epoch keeps its length", "by", step)
	}
	if t == nil {
		return idleTick
	}
	t.readers.sweep(s.Signers())
	t.moves.relist(s.clock.Steady(), s.authority.Log())
	s.tellConfirmed()
	s.advance()
	if !s.state.Stage.Signs() {
		t.call.sayWhyWaiting()
		return callingTick
	}
	t.notary.sayWhyStalled()
	if t.inFlight != nil {
		return callingTick
	}
	if gap := t.notary.untilNextNotice(); gap > 0 {
		return min(t.wake.Sub(s.now()), gap)
	}
	return min(t.wake.Sub(s.now()), idleTick)
}

// Signers returns the set that signs the block after the checkpoint.
func (m *member) Signers() *chain.Set {
	log := m.authority.Log()
	return log.SetAt(log.Required())
}
