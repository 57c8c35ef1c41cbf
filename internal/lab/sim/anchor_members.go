package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/anchor/keyring"
	"harbor.example/kestrel/internal/anchor/service"
	"harbor.example/kestrel/internal/base/disk"
)

// An anchorGroup is the anchor as it really runs: members with their own disks and clocks, Raft between them, and
// nodes that poll them. A plan with no anchors has one Authority in its place, which never loses its disk.
type anchorGroup struct {
	w       *world
	members []*anchorMember
	// made counts the members that there have been. replacing lasts until a new one has taken an old one's place.
	made      int
	replacing bool
	// transit holds the messages between members that have yet to arrive.
	transit []*envelope
	loss    float64
	// spared keeps further faults off the members. Each outage gives a due proof more time, so they could put a reset off for good.
	spared bool
	checks groupChecks
	// laterKeys are in every member's home, and rings are those of the mirror and of each process so far.
	laterKeys []chain.Signer
	rings     []*keyring.Ring
	// listenFor is as in service.Config, for each start from now on.
	listenFor time.Duration
}

const noteName = "reset"

// An anchorMember is a machine of the group.
type anchorMember struct {
	g           *anchorGroup
	name, token string
	// roster is that of its settings.
	roster group.Roster
	disks  memberDisks
	backup *memberDisks
	// memory holds its notes, and outlasts a restore and a power cut.
	memory *disk.Memory
	fuse   *fuse
	life   *memberLife

	skew time.Duration
	// clockOff is how far its date has been set wrong, beyond the skew.
	clockOff time.Duration
	// alone is the flag of its next start.
	alone bool
	// slowness is added to each message that it sends.
	slowness time.Duration
	// severed means that it reaches no other member, though nodes reach it.
	severed, frozen bool
	// harmed lasts from a fault until it votes again, so that faults stay within a minority.
	harmed bool
}

type memberDisks struct{ log, raft *disk.Memory }

func emptyDisks() memberDisks { return memberDisks{disk.NewMemory(), disk.NewMemory()} }

func (d memberDisks) clone() memberDisks { return memberDisks{d.log.Clone(), d.raft.Clone()} }

// A memberLife is one process of a member.
type memberLife struct {
	*service.Service
	raft *group.Inline
	// seen is the last view that the checks and the waiting polls were shown.
	seen  *service.View
	polls []func()
}

type envelope struct {
	group.Message
	arrived bool
}

func (w *world) foundGroup() {
	g := &anchorGroup{w: w, checks: newGroupChecks()}
	w.group = g
	mirror, err := authority.LoadWith(w.genesis, g.newRing(), w.verifier(), disk.NewMemory())
	w.must(err)
	w.anchor.authority = mirror
	roster := group.Alone()
	if w.plan.anchors > 1 {
		roster = group.Roster{Version: 1}
		for i := range w.plan.anchors {
			roster.Seats = append(roster.Seats, group.Seat{Name: memberName(i), URL: memberURL(i), Votes: true})
		}
	}
	for range w.plan.anchors {
		g.addMember(roster).start()
	}
}

func (g *anchorGroup) newRing() *keyring.Ring {
	ring := keyring.New(g.w.anchor.key, g.laterKeys...)
	g.rings = append(g.rings, ring)
	return ring
}

// newKey gives every member the secret of one that the rules can then name.
func (g *anchorGroup) newKey() chain.Key {
	key := g.w.newKey()
	g.laterKeys = append(g.laterKeys, key)
	for _, ring := range g.rings {
		ring.Add(key)
	}
	return key.Public()
}

func memberName(index int) string { return fmt.Sprintf("anchor-%d", index+1) }
func memberURL(index int) string  { return "http://" + memberName(index) + ":1" }

func (g *anchorGroup) addMember(roster group.Roster) *anchorMember {
	m := &anchorMember{
		g: g, name: memberName(g.made), token: "token", roster: roster, disks: emptyDisks(), memory: disk.NewMemory(),
		skew: g.w.dice.span(-g.w.plan.anchorSkew, g.w.plan.anchorSkew).Truncate(time.Millisecond),
	}
	g.members, g.made = append(g.members, m), g.made+1
	return m
}

func (g *anchorGroup) named(name string) *anchorMember {
	if i := slices.IndexFunc(g.members, func(m *anchorMember) bool { return m.name == name }); i >= 0 {
		return g.members[i]
	}
	return nil
}

// leader returns the member that leads in the highest term, or nil.
func (g *anchorGroup) leader() (leader *anchorMember) {
	for _, m := range g.members {
		if m.awake() && m.life.View().Leads && (leader == nil || m.life.raft.Status().Term > leader.life.raft.Status().Term) {
			leader = m
		}
	}
	return leader
}

// signs reports that a leader has ended the roll call.
func (g *anchorGroup) signs() bool {
	leader := g.leader()
	return leader != nil && leader.life.View().Stage.Signs()
}

func (m *anchorMember) String() string { return m.name }

func (m *anchorMember) awake() bool { return m.life != nil && !m.frozen }

func (m *anchorMember) votes() bool { return m.awake() && m.life.raft.Status().Waiting == "" }

func (m *anchorMember) now() time.Time { return time.UnixMilli(int64(m.g.w.now)).Add(m.skew) }

func (m *anchorMember) date() time.Time { return m.now().Add(m.clockOff) }

func (m *anchorMember) start() {
	if m.life != nil || !slices.Contains(m.g.members, m) {
		return
	}
	w := m.g.w
	w.note("member start", m)
	life, log, ring := new(memberLife), w.loggerOf(m), m.g.newRing()
	var err error
	life.Service, err = service.Open(service.Config{
		Genesis: w.genesis, Keys: ring, Verifier: w.verifier(), Token: m.token, Dir: m.disks.log, Alone: m.alone, ListenFor: m.g.listenFor,
		FirstProtocol: w.plan.protocol, Period: w.plan.summaries, Clock: service.Clock{Steady: m.now, Wall: m.date}, Log: log,
		Memory:  service.Memory{Dirs: []disk.Dir{m.memory}, Quick: m.memory, Name: noteName},
		Members: func() []group.MemberStatus { return life.raft.Status().Members },
	})
	w.must(err)
	life.raft, err = group.OpenInline(group.Config{
		Chain: w.chainID, Name: m.name, Roster: m.roster, Dir: m.disks.raft,
		Rand: rand.New(rand.NewPCG(w.dice.Uint64(), 0)), Log: log, Keep: pick[uint64](w.dice, 4, 64),
		Keys: ring.Publics, Condition: func() group.Condition { return life.View().Condition() },
	}, life.Service, m.now())
	w.must(err)
	life.Attach(watchedPort{life.raft, m})
	hook := func(disk.Op, string) error { return m.fuse.burn() }
	m.disks.log.SetHook(hook)
	m.disks.raft.SetHook(hook)
	m.life, m.alone = life, false
	m.keepTicking(life)
}

func (m *anchorMember) keepTicking(life *memberLife) {
	if m.life != life {
		return
	}
	m.g.w.after(group.TickEvery, func() { m.keepTicking(life) })
	m.do(func(life *memberLife) {
		life.raft.Tick(m.now())
		life.Tick()
	})
}

// do gives a running member some work, and lets it do all that follows.
func (m *anchorMember) do(work func(*memberLife)) {
	if !m.awake() {
		return
	}
	life := m.life
	work(life)
	messages, err := life.raft.Settle(m.now())
	m.g.checks.watch(m)
	if m.fuse != nil && m.fuse.blown {
		m.g.w.note("member crashed between two writes", m)
		pick(m.g.w.dice, m.kill, m.cutPower)()
		return
	}
	if err != nil {
		m.g.w.fail("member stopped", "%s: %v", m, err)
	}
	for _, msg := range messages {
		m.g.send(m, msg)
	}
	if view := life.View(); view != life.seen {
		if view.Leads && (life.seen == nil || !life.seen.Leads) {
			m.g.announceLeader()
		}
		polls := life.polls
		life.seen, life.polls = view, nil
		for _, again := range polls {
			again()
		}
	}
}

func (g *anchorGroup) send(from *anchorMember, msg group.Message) {
	if from.severed || g.w.dice.chance(g.loss) {
		return
	}
	e := &envelope{Message: msg}
	g.transit = append(slices.DeleteFunc(g.transit, func(e *envelope) bool { return e.arrived }), e)
	g.w.after(g.w.dice.span(g.w.plan.anchorLatency/2, g.w.plan.anchorLatency)+from.slowness, func() { g.deliver(e) })
}

func (g *anchorGroup) deliver(e *envelope) {
	to := g.named(e.To)
	if e.arrived {
		return
	}
	if e.arrived = true; to != nil && !to.severed {
		to.do(func(life *memberLife) { life.raft.Receive(to.now(), e.Message) })
	}
}

// hurry delivers the members' messages with no delay until done holds, for a caller that can't wait.
func (g *anchorGroup) hurry(done func() bool) {
	for !done() {
		i := slices.IndexFunc(g.transit, func(e *envelope) bool { return !e.arrived })
		if i < 0 {
			return
		}
		g.deliver(g.transit[i])
	}
}

// kill ends the process, and keeps its unsynced writes.
func (m *anchorMember) kill() { m.stop((*disk.Memory).Clone) }

// cutPower loses those.
func (m *anchorMember) cutPower() {
	m.stop(func(d *disk.Memory) *disk.Memory { return d.Crash(m.g.w.dice.Rand) })
}

// changeMachine keeps only its home.
func (m *anchorMember) changeMachine() {
	m.cutPower()
	m.memory = disk.NewMemory()
}

func (m *anchorMember) stop(survivor func(*disk.Memory) *disk.Memory) {
	if m.life != nil {
		m.g.w.note("member stop", m)
		m.life, m.fuse, m.frozen = nil, nil, false
		m.disks = memberDisks{survivor(m.disks.log), survivor(m.disks.raft)}
	}
}

// takeBackup copies a running member's home, which may take so long that one folder is older than the other.
func (m *anchorMember) takeBackup() {
	now := m.disks.clone()
	if old := m.backup; old != nil {
		now = pick(m.g.w.dice, now, now, memberDisks{old.log, now.raft}, memberDisks{now.log, old.raft})
	}
	m.backup = &now
}

// putBack stops the member and swaps its disks.
func (m *anchorMember) putBack(disks memberDisks) {
	m.kill()
	m.disks = disks.clone()
}
