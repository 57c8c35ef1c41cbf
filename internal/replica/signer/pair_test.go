package signer

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/statement"
	"harbor.example/kestrel/internal/lab/slow"
)

var errCut, genesis = errors.New("cut off"), &chain.Genesis{Name: "pair"}

// A machine is a node's or a signer's. Its process is nil while it is off.
type machine struct {
	dir, memory *disk.Memory
	lease       *Lease
	keeper      *Keeper
}

func newMachine() *machine { return &machine{dir: disk.NewMemory(), memory: disk.NewMemory()} }

// snapshot has the running process too, as one of a virtual machine does.
func (m *machine) snapshot() *machine {
	s := &machine{dir: m.dir.Clone(), memory: m.memory.Clone()}
	reopen := func(b book, name string) *book {
		b.file, b.witness = must.Get(s.dir.Open(recordName)), must.Get(openWitness(s.memory, name))
		return &b
	}
	if l := m.lease; l != nil {
		s.lease = &Lease{own: &Signer{book: reopen(*l.own.book, WitnessName(genesis.ChainID(), key.Public()))}, calls: l.calls, known: l.known, granted: true}
	}
	if m.keeper != nil {
		s.keeper = new(*m.keeper)
		s.keeper.book = reopen(*m.keeper.book, KeepersWitnessName(genesis.ChainID(), key.Public()))
	}
	return s
}

func (m *machine) kill() { *m = machine{dir: m.dir.Clone(), memory: m.memory.Clone()} }

func (m *machine) reboot(dice *rand.Rand) {
	*m = machine{dir: m.dir.Crash(dice), memory: disk.NewMemory()}
}

// A pair is a signer, the nodes that fight for it, and what the anchor and the peers would tell a node that starts.
type pair struct {
	dice                    *rand.Rand
	now                     chain.Time
	signer                  *machine
	nodes                   []*machine
	neverRestored, standbys bool
	// losesAnswers is the odds that a call takes effect and yet fails.
	losesAnswers float64

	listed chain.Hash
	// top is the highest ballot whose signature has left.
	top                           chain.Ballot
	signed, recoveries, takeovers int
	wrong                         error
}

func newPair(seed uint64, nodes int) *pair {
	p := &pair{dice: rand.New(rand.NewPCG(seed, 0)), signer: newMachine()}
	for range nodes {
		p.nodes = append(p.nodes, newMachine())
	}
	return p
}

func (p *pair) unique() chain.Hash { return chain.Digest("test", nil, p.dice.Uint64()) }

func (p *pair) call(do func(*Keeper) error) error {
	s := p.signer
	if s.keeper == nil {
		keeper, err := OpenKeeper(KeeperConfig{Dir: s.dir, Memory: s.memory, Genesis: genesis, Key: key, NeverRestored: p.neverRestored, Standbys: p.standbys}, p.now)
		if err != nil {
			s.kill()
			return err
		}
		s.keeper = keeper
	}
	err := do(s.keeper)
	if errors.Is(err, errCut) {
		s.kill()
	}
	if p.dice.Float64() < p.losesAnswers {
		return errCut
	}
	return err
}

func (p *pair) Lease(a Application) (r Grant, err error) {
	err = p.call(func(k *Keeper) (err error) { r, err = k.Lease(p.now, a); return err })
	return r, err
}

func (p *pair) Write(w Write) (s chain.Signature, err error) {
	err = p.call(func(k *Keeper) (err error) { s, err = k.Write(p.now, w); return err })
	return s, err
}

func (p *pair) Attest(known Digests, all []statement.Statement) (s []chain.Signature, err error) {
	err = p.call(func(k *Keeper) (err error) { s, err = k.Attest(p.now, known, all); return err })
	return s, err
}

// start stands in for package startup: a record that is in doubt sits out all that the key has signed, under a new name.
func (p *pair) start(n *machine) bool {
	lease, err := OpenLease(n.dir, n.memory, genesis.ChainID(), key.Public(), p)
	if err != nil {
		return false
	}
	granted, err := lease.Apply(p.unique(), nil)
	if IsStandingBy(lease.Failure()) {
		p.now = p.now.Add(mendsWithin)
		granted, err = lease.Apply(p.unique(), &Standby{AnchorSigns: true})
		p.takeovers++
	}
	if !granted || err != nil {
		return false
	}
	n.lease = lease
	marks := lease.own.record.Marks
	if marks.Recovering || (marks.Name != p.listed && marks.Replaces != p.listed) {
		marks = Marks{}.WithFloor(0, p.top.Height+1)
		p.recoveries++
	}
	if marks.Name.IsZero() {
		marks.Name = p.unique()
	}
	if lease.own.Mark(marks) != nil {
		return false
	}
	p.listed, marks.Replaces = marks.Name, chain.Hash{}
	return lease.own.Mark(marks) == nil && p.write(n, nil)
}

// write does what errands do, with the two syncs in either order.
func (p *pair) write(n *machine, request *Request) bool {
	l := n.lease
	before := l.own.record
	w, copied, err := l.prepare(request, nil)
	if err != nil {
		panic(err)
	}
	steps := []func() error{
		func() error { return l.own.save(copied) },
		func() (err error) {
			for range 4 {
				if _, err = l.write(w); err == nil {
					break
				}
			}
			return err
		},
	}
	if first := p.dice.IntN(2); steps[first]() != nil || steps[1-first]() != nil {
		return false
	}
	if request != nil {
		if before.Last.Compare(p.top.Position) < 0 && !before.UnderFloor(0, p.top.Height) && p.wrong == nil {
			p.wrong = fmt.Errorf("it signed at %s by a record of %s, which lacks %s", request.Ballot.Position, before.Last.Position, p.top.Position)
		}
		p.top = higher(p.top, request.Ballot)
		p.signed++
	}
	return true
}

// vote starts the node if it is off, and has it sign the next ballot by its own record. Any failure stops it.
func (p *pair) vote(n *machine) bool {
	if n.lease == nil && !p.start(n) {
		n.kill()
		return false
	}
	record := n.lease.own.record
	b := ballot(0, max(record.Last.Height, record.Floor)+1, 0, chain.Precommit, byte(1+p.dice.IntN(200)))
	if !p.write(n, &Request{Ballot: b}) {
		n.kill()
		return false
	}
	return true
}

// settle has a node vote, however often it must start for that.
func (p *pair) settle(t *testing.T, n *machine) {
	t.Helper()
	for range 3 {
		if p.vote(n) {
			return
		}
		p.now = p.now.Add(time.Second)
	}
	t.Fatal("the node does not vote again")
}

// A harm is what may be done to a kind of machine.
type harm uint8

const (
	reboots harm = iota
	disksGoBack
	memoryGoesBack
)

func (p *pair) strike(m *machine, worst harm, snapshots *[]*machine) {
	switch roll := p.dice.IntN(6); {
	case roll == 0:
		m.kill()
	case roll == 1:
		m.reboot(p.dice)
	case roll == 2: // it dies at one of its next writes
		left := p.dice.IntN(8)
		fuse := func(disk.Op, string) error {
			if left--; left < 0 {
				return errCut
			}
			return nil
		}
		m.dir.SetHook(fuse)
		m.memory.SetHook(fuse)
	case worst == reboots || len(*snapshots) == 0:
	case worst == memoryGoesBack && roll == 3:
		*m = *p.pick(*snapshots).snapshot()
	default:
		m.kill()
		if m.dir = p.pick(*snapshots).dir.Clone(); p.dice.IntN(2) == 0 {
			m.reboot(p.dice)
		}
	}
}

// pick prefers recent ones, which are the hardest to tell from the present.
func (p *pair) pick(all []*machine) *machine {
	return all[len(all)-1-p.dice.IntN(min(len(all), 1<<p.dice.IntN(5)))]
}

type fight struct {
	nodes                   int
	node, signer            harm
	neverRestored, standbys bool
	// displacedStop has a node that has lost the lease find that out before the signer is restored.
	displacedStop bool
}

// play snapshots every machine after every write. A node may get another's disk, as when its home is moved.
func (f fight) play(seed uint64) *pair {
	p := newPair(seed, f.nodes)
	p.neverRestored, p.standbys, p.losesAnswers = f.neverRestored, f.standbys, 0.1
	var ofNodes, ofSigner []*machine
	for range 60 {
		n := p.nodes[p.dice.IntN(f.nodes)]
		p.now = p.now.Add(time.Duration(p.dice.IntN(2)) * time.Second)
		switch p.dice.IntN(5) {
		case 0:
			p.strike(n, f.node, &ofNodes)
		case 1:
			p.strike(p.signer, f.signer, &ofSigner)
		default:
			p.vote(n)
			for _, other := range p.nodes {
				if f.displacedStop && other != n {
					other.kill()
				}
			}
			ofNodes, ofSigner = append(ofNodes, n.snapshot()), append(ofSigner, p.signer.snapshot())
		}
	}
	return p
}

func TestNoSignatureRestsOnAnOldRecord(t *testing.T) {
	for name, f := range map[string]fight{
		"nodes go back with their memory":             {nodes: 2, node: memoryGoesBack},
		"and the signer's volume is declared":         {nodes: 2, node: memoryGoesBack, neverRestored: true},
		"the signer goes back with its memory":        {nodes: 1, signer: memoryGoesBack},
		"and a displaced node starts again":           {nodes: 2, signer: memoryGoesBack, displacedStop: true},
		"a declared volume goes back":                 {nodes: 1, signer: disksGoBack, neverRestored: true},
		"standbys go back with their memory":          {nodes: 2, node: memoryGoesBack, standbys: true},
		"the same, beside a declared volume":          {nodes: 2, node: memoryGoesBack, standbys: true, neverRestored: true},
		"every disk goes back, with standbys":         {nodes: 2, node: disksGoBack, signer: disksGoBack, standbys: true},
		"every disk goes back, while two nodes fight": {nodes: 2, node: disksGoBack, signer: disksGoBack},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			signed, takeovers := 0, 0
			for seed := range seeds {
				p := f.play(seed)
				takeovers += p.takeovers
				if signed += p.signed; p.wrong != nil {
					t.Fatalf("seed %d: %v", seed, p.wrong)
				}
			}
			if signed < 5*int(seeds) || (takeovers > int(seeds)) != f.standbys {
				t.Errorf("%d ballots were signed, with %d takeovers", signed, takeovers)
			}
		})
	}
}

var seeds = map[bool]uint64{false: 100, true: 1000}[slow.HasFaultsTag]

// These are the limits that docs/promises.md states. They also show that the check above can fail.
func TestWhatThePromisesExcludeCanSignOnAnOldRecord(t *testing.T) {
	for name, f := range map[string]fight{
		"the node's":                             {nodes: 1, node: memoryGoesBack, signer: disksGoBack},
		"the signer's":                           {nodes: 1, node: disksGoBack, signer: memoryGoesBack},
		"the signer's, and a standby takes over": {nodes: 2, signer: memoryGoesBack, standbys: true, displacedStop: true},
		"a declared volume":                      {nodes: 1, node: disksGoBack, signer: disksGoBack, neverRestored: true},
	} {
		const enough = 1000
		seed := uint64(0)
		for ; seed < enough && f.play(seed).wrong == nil; seed++ {
		}
		if seed == enough {
			t.Errorf("%s: no signature rested on an old record", name)
		}
	}
}

func TestSnapshotsOfDifferentMomentsAreSafeWithBothMemories(t *testing.T) {
	for ofNode := range 6 {
		for ofSigner := range 6 {
			if max(ofNode, ofSigner)-min(ofNode, ofSigner) < 3 { // the node's next write can close a gap of two
				continue
			}
			p := newPair(1, 1)
			var nodes, signers []*machine
			for range 8 {
				p.settle(t, p.nodes[0])
				nodes, signers = append(nodes, p.nodes[0].snapshot()), append(signers, p.signer.snapshot())
			}
			p.signer = signers[ofSigner]
			if p.settle(t, nodes[ofNode]); p.wrong != nil {
				t.Errorf("the node at %d and the signer at %d: %v", ofNode, ofSigner, p.wrong)
			}
		}
	}
}

// Each leaves one machine behind with its memory, at a write that the other later goes back to.
func TestAMoveThatIsRolledBackIsFoundOut(t *testing.T) {
	for _, nodeMoves := range []bool{true, false} {
		p := newPair(1, 1)
		p.settle(t, p.nodes[0])
		oldNode, oldSigner := p.nodes[0].snapshot(), p.signer.snapshot()
		moved, restored := p.nodes[0], oldSigner
		if !nodeMoves {
			moved, restored = p.signer, oldNode
		}
		moved.reboot(p.dice)
		p.nodes[0].kill()
		p.settle(t, p.nodes[0])

		restored.reboot(p.dice)
		oldNode.kill()
		p.signer = oldSigner
		if p.settle(t, oldNode); p.wrong != nil {
			t.Errorf("the node moves: %t; %v", nodeMoves, p.wrong)
		}
	}
}

// One memory went back, and the other knows better.
func TestAWitnessThatContradictsItsRecordOutweighsOneThatVouches(t *testing.T) {
	for _, nodeKnows := range []bool{true, false} {
		p := newPair(1, 1)
		p.settle(t, p.nodes[0])
		oldNode, oldSigner := p.nodes[0].snapshot(), p.signer.snapshot()
		p.settle(t, p.nodes[0])
		if nodeKnows {
			oldNode.memory = p.nodes[0].memory
		} else {
			oldSigner.memory = p.signer.memory
		}
		oldNode.kill()
		oldSigner.kill()
		p.signer = oldSigner
		if p.settle(t, oldNode); p.wrong != nil {
			t.Errorf("the node knows: %t; %v", nodeKnows, p.wrong)
		}
	}
}

// The power fails at each write in turn.
func TestARebootOfEitherMachineLeavesTheRecordTrusted(t *testing.T) {
	for name, c := range map[string]struct{ node, signer, neverRestored, recovers bool }{
		"the node":                     {node: true},
		"the signer":                   {signer: true},
		"both, with a declared volume": {node: true, signer: true, neverRestored: true},
		"both":                         {node: true, signer: true, recovers: true},
	} {
		for seed := range uint64(40) {
			p := newPair(seed, 1)
			n, left := p.nodes[0], int(seed%10)
			p.neverRestored = c.neverRestored
			p.settle(t, n)
			for _, dir := range []*disk.Memory{n.dir, n.memory, p.signer.dir, p.signer.memory} {
				dir.SetHook(func(disk.Op, string) error {
					if left--; left < 0 {
						return errCut
					}
					return nil
				})
			}
			p.vote(n)
			for m, rebooted := range map[*machine]bool{n: c.node, p.signer: c.signer} {
				if m.kill(); rebooted {
					m.reboot(rand.New(rand.NewPCG(seed, 1)))
				}
			}
			if p.settle(t, n); p.wrong != nil || (p.recoveries > 1) != c.recovers {
				t.Fatalf("%s, seed %d: %d recoveries, and %v", name, seed, p.recoveries, p.wrong)
			}
		}
	}
}

func TestASecondNodeWaitsUntilTheLeaseHasLapsed(t *testing.T) {
	p := newPair(1, 2)
	holder, second := p.nodes[0], p.nodes[1]
	p.settle(t, holder)
	for range 20 {
		p.now = p.now.Add(RenewEvery)
		if holder.lease.Renew(); p.vote(second) {
			t.Fatal("it took a lease that is being renewed")
		}
	}
	p.now = p.now.Add(lapseAfter)
	if !p.vote(second) {
		t.Fatal("it can't take a lapsed lease")
	}
	if _, err := holder.lease.Sign(statement.Of(statement.Tags[0], nil)); !errors.Is(err, ErrStale) {
		t.Errorf("the first node's statement gave %v", err)
	}
}

// A thief has the node, and sends what it likes.
func TestASignerSignsOneValueAtAPositionWhateverItIsShown(t *testing.T) {
	for seed := range seeds {
		p, values := newPair(seed, 1), map[chain.Position]chain.Hash{}
		p.standbys = seed%2 == 0
		pick := p.dice.IntN
		draw := func() chain.Ballot {
			return ballot(chain.Fork(pick(3)), chain.Height(pick(6)), chain.Round(pick(2)), chain.Precommit, byte(pick(3)))
		}
		digest := func() chain.Hash { return chain.Hash{byte(pick(3))} }
		p.settle(t, p.nodes[0])
		k := p.signer.keeper
		values[k.record.Last.Position] = k.record.Last.Value
		for range 100 {
			if pick(20) == 0 {
				shown := Record{Last: draw(), First: draw(), Lock: draw(), Digest: digest(), Prior: k.record.Digest}
				p.now = p.now.Add(time.Second)
				a := Application{Copy: shown, Witness: Vouched}
				if p.standbys {
					a.Standby = &Standby{AnchorSigns: true}
				}
				must.Get(k.Lease(p.now, a))
			}
			w := Write{Builds: []chain.Hash{k.record.Digest, k.record.Prior}[pick(2)], Digest: digest(), Request: &Request{draw(), pick(2) == 0}}
			if _, err := k.Write(p.now, w); err == nil {
				b := w.Request.Ballot
				if value, signed := values[b.Position]; signed && value != b.Value {
					t.Fatalf("seed %d: it signed twice at %s", seed, b.Position)
				}
				values[b.Position] = b.Value
			}
		}
	}
}
