package sim

import (
	"errors"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/signer"
)

// peerAddress is every validator's address. Simulated links go by key.
const peerAddress = "sim:1"

var (
	errPowerCut = errors.New("simulated power cut")
	errDiskFull = errors.New("simulated full disk")
)

// A node is a machine: a key, its disks, and the process that runs on them now.
type node struct {
	w     *world
	index int
	key   chain.Signer
	id    chain.Key

	data, signerDisk *disk.Memory
	// memory outlives a process, but not a power cut.
	memory *disk.Memory
	// signer is nil if the node has its key. applications counts its failed starts, for want of the lease.
	signer       *signerMachine
	applications int
	// These are nil unless the node shares its signer with another.
	partner      *node
	ownKey       chain.Signer
	receiptIndex disk.Dir
	backup       *backup
	fuse         *fuse
	process      *process

	skew, lag time.Duration
	// learnsLag has its polls bring even an entry that a peer brought first, as a real node's do. Its status then tells its true lag.
	learnsLag bool
	// slowerBy is the share by which its cores take longer than the plan says.
	slowerBy float64
	// syncTime is how long each sync keeps its job from ending, and syncs counts the present job's.
	syncTime time.Duration
	syncs    int
	// archive is nil unless the node keeps one.
	archive *archive
	// ledgerBusyUntil holds back the jobs of the Ledger lane.
	ledgerBusyUntil chain.Time
	// unborn is a spare that has never run. retired is a member of a dead old set, or a leaver that has gone.
	unborn, retired bool
	// sentries are the followers that it dials, and seeds the nodes that it asks for a place first.
	sentries, seeds []*node
	// host, if set, is an address that it shares with others.
	host string
	// lies name what it does to followers, and oldAssurance is what it replays to them.
	lies         []string
	oldAssurance *wire.Assurance
	// leftFork has, for each fork, when it first announced a block of a later one.
	leftFork []chain.Time
	// cutFromAnchor means that the node can neither read nor prove.
	cutFromAnchor bool
	cutFromSigner bool
	// staleAnchor, if set, answers the node in place of the real one.
	staleAnchor *authority.Authority
	// crashLooping lights a new fuse at each start.
	crashLooping bool

	// What follows counts against the fault budget.
	byzantine bool
	wildClock bool
	// lostData is set from a wipe or restore until the node has caught up with what was committed then.
	lostData bool
	lostAt   chain.Header
	// damaged means that a bit has flipped on its data disk.
	damaged bool
	// losses counts its wipes and restores.
	losses    int
	powerCuts int
	// skippedTo is the fork of the last summary that it skipped to.
	skippedTo chain.Fork
	// savedFork is the highest whose reset has ever been on its disk.
	savedFork chain.Fork

	signatures signatures
	// shown is the last receipt that it gave for each payment.
	shown map[*payment]shownReceipt
	// presentFrom and presentAt bound its newest run of polls that said it could vote.
	presentFrom, presentAt chain.Time
}

type backup struct {
	data, signerDisk *disk.Memory
	// These are of the same moment, and are taken only of a node with a signer.
	whole, signer image
}

// A fuse lets some more changes to a disk through, and fails the rest.
type fuse struct {
	changes int
	err     error
	blown   bool
}

func (f *fuse) burn() error {
	if f == nil {
		return nil
	}
	if f.changes > 0 {
		f.changes--
		return nil
	}
	f.blown = true
	return f.err
}

func (w *world) addNode(key chain.Signer) *node {
	n := &node{
		w: w, index: len(w.nodes), key: key, id: key.Public(), data: disk.NewMemory(), signerDisk: disk.NewMemory(), memory: disk.NewMemory(),
		lag: w.dice.span(0, w.plan.maxLag), skew: w.dice.span(-w.plan.maxSkew, w.plan.maxSkew),
		signatures: newSignatures(), shown: map[*payment]shownReceipt{},
	}
	w.nodes = append(w.nodes, n)
	w.byKey[n.id] = append(w.byKey[n.id], n)
	return n
}

// giveSoundRecord makes a node one that has run before, and signed nothing.
func (n *node) giveSoundRecord() {
	record, err := signer.Open(n.signerDisk, n.memory, n.w.chainID, n.key)
	n.w.must(err)
	n.w.must(errors.Join(record.Mark(signer.Marks{}), record.Close()))
}

// shareRecordName lets both copies of a liar's key sign, where honest ones would displace each other at the anchor.
func (n *node) shareRecordName() {
	record, err := signer.Open(n.signerDisk, n.memory, n.w.chainID, n.key)
	n.w.must(err)
	marks := record.Record().Marks
	marks.Name = chain.Hash(n.id)
	n.w.must(errors.Join(record.Mark(marks), record.Close()))
}

func (n *node) String() string { return "n" + strconv.Itoa(n.index) }

func (n *node) honest() bool    { return !n.byzantine }
func (n *node) running() bool   { return n.process != nil }
func (n *node) untrusted() bool { return n.byzantine || n.wildClock }
func (n *node) faulty() bool    { return n.untrusted() || n.lostData || n.damaged }

func (n *node) localTime() chain.Time { return n.w.now.Add(n.skew) }

func (n *node) start() {
	if n.running() || n.retired {
		return
	}
	n.unborn = false
	n.w.note("start", n)
	if n.byzantine && len(n.w.byKey[n.id]) > 1 {
		n.shareRecordName()
	}
	if n.crashLooping {
		n.fuse = &fuse{changes: n.w.dice.IntN(30), err: errPowerCut}
	}
	hook := func(op disk.Op, _ string) error {
		if op == disk.Sync {
			n.syncs++
		}
		return n.fuse.burn()
	}
	n.data.SetHook(hook)
	n.signerDisk.SetHook(hook)
	if n.receiptIndex == nil {
		n.receiptIndex = disk.NewMemory()
	}
	var lease *signer.Lease
	if n.signer != nil {
		var granted bool
		switch lease, granted = n.apply(n.signerDisk, n.memory); {
		case granted:
			n.takeSeat()
		case lease != nil && signer.IsStandingBy(lease.Failure()):
			n.standBy()
		default:
			n.awaitLease()
			return
		}
	}
	n.process = newProcess(n)
	n.process.open(lease)
}

// kill ends the process. Its unsynced writes stay, and its links close at once.
func (n *node) kill() { n.stop((*disk.Memory).Clone, n.w.plan.latency) }

// cutPower is halt, and also empties the machine's memory.
func (n *node) cutPower() {
	n.halt()
	n.memory = disk.NewMemory()
	n.powerCuts++
}

// halt loses unsynced writes, and leaves peers to find out by timeout.
func (n *node) halt() {
	n.stop(n.crashed, linkTimeout)
}

// crashed tears the logs' copies by dice of their own. Those are seldom synced, so the world's next draws would depend on a log's whole file.
func (n *node) crashed(m *disk.Memory) *disk.Memory {
	ofCopies := rand.New(rand.NewPCG(n.w.plan.seed, uint64(n.w.now)+uint64(n.index)))
	return m.CrashBy(func(name string) *rand.Rand {
		if strings.HasSuffix(name, disk.CopySuffix) {
			return ofCopies
		}
		return n.w.dice.Rand
	})
}

func (n *node) stop(survivor func(*disk.Memory) *disk.Memory, noticedWithin time.Duration) {
	n.applications++
	if !n.running() {
		return
	}
	n.w.note("stop", n)
	n.process, n.fuse = nil, nil
	n.data, n.signerDisk, n.memory = survivor(n.data), survivor(n.signerDisk), n.memory.Clone()
	if n.w.dice.chance(0.5) {
		n.receiptIndex = nil
	}
	n.w.after(n.w.dice.span(0, noticedWithin), func() { n.w.relink(n) })
}

func (n *node) takeBackup() {
	if n.damaged {
		return
	}
	n.backup = &backup{data: n.crashed(n.data), signerDisk: n.signerDisk.Crash(n.w.dice.Rand)}
	if n.signer != nil {
		n.backup.whole, n.backup.signer = n.image(), n.signer.image()
	}
}

// replaceDisks stops the node and swaps its disks, with no reboot. A nil signerDisk keeps the signing record.
func (n *node) replaceDisks(data, signerDisk *disk.Memory) {
	n.halt()
	n.data, n.receiptIndex, n.damaged = data, nil, false
	if signerDisk != nil {
		n.signerDisk = signerDisk
	}
	n.markLoss()
}

func (n *node) markLoss() {
	n.lostData, n.lostAt = true, n.w.model.head()
	n.losses++
	clear(n.shown)
}
