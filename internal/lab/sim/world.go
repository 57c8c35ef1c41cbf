package sim

import (
	"bytes"
	"io"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/store"
)

// usualStake dwarfs the stakes of a flood, whose keys never run a node.
const usualStake = 1000

// A world is everything in one run.
type world struct {
	clock
	dice   dice
	plan   plan
	trace  io.Writer
	counts map[string]int
	result Result

	genesis *chain.Genesis
	chainID chain.Hash
	opening []byte

	nodes []*node
	byKey map[chain.Key][]*node
	network
	anchor anchorHost
	// group is nil unless the plan has anchors. The host's Authority is then a mirror of what the members have signed.
	group     *anchorGroup
	members   members
	wallets   wallets
	adversary *adversary
	model     *model

	scheduler scheduler
	// chooser is that of the fault that is striking now.
	chooser chooser
	// undos end the faults that are in force.
	undos []func()
	// outageEnds is when another long outage may begin.
	outageEnds chain.Time
	healed     healedQuorum
}

func (w *world) populate() {
	p := &w.plan
	w.tracef("plan %+v", *p)
	w.byKey = map[chain.Key][]*node{}
	w.anchor = anchorHost{key: w.newKey(), disk: disk.NewMemory()}
	w.genesis = &chain.Genesis{
		Name: "sim", Time: dawn, Anchor: w.anchor.key.Public(), Epoch: p.epoch, BlockInterval: p.blockInterval,
		Fee: 1, FeeAccount: chain.Key(w.dice.hash()), MaxValidators: p.maxValidators, MaxBatch: p.maxBatch, OrderTable: p.orderTable,
	}
	for i := range p.validators + p.spares {
		n := w.addNode(w.newKey())
		if i < p.validators {
			w.genesis.Validators = append(w.genesis.Validators, chain.Validator{Key: n.id, Stake: w.drawStake(), Address: peerAddress})
		}
	}
	opening := w.openWallets()
	var file bytes.Buffer
	w.must(ledger.WriteOpening(&file, ledger.Wallets(opening)))
	root, err := ledger.Root(ledger.Wallets(opening), w.genesis.FeeAccount)
	w.must(err)
	w.opening, w.genesis.LedgerRoot = file.Bytes(), root
	w.chainID = w.genesis.ChainID()

	w.model = newModel(w, opening)
	w.members = newMembers(w.genesis)
	w.adversary = w.corruptValidators()
	if p.anchors > 0 {
		w.foundGroup()
	}
	w.startAnchor()
	for i, n := range w.nodes {
		if p.signers && n.honest() {
			n.giveSigner()
		} else if !p.newHomes {
			n.giveSoundRecord()
		}
		n.unborn = p.startsLate(i)
		if !n.unborn {
			w.after(w.dice.span(0, 300*time.Millisecond), n.start)
		}
	}
	w.giveStandbys()
	w.keepPaying()
	if p.firstTransactor > 0 {
		w.keepTransacting()
	}
	if p.orders {
		w.keepOrdering()
	}
}

func (w *world) drawStake() chain.Stake {
	if !w.plan.unevenStake {
		return usualStake
	}
	return chain.Stake(w.dice.between(usualStake/2, pick(w.dice, 1, 2, 4)*usualStake))
}

func (w *world) openStore(dir disk.Dir) (*store.Store, error) { return w.openStoreOf(0, dir) }

func (w *world) openStoreOf(node int, dir disk.Dir) (*store.Store, error) {
	opening := func() (io.ReadCloser, error) {
		if w.plan.bareLast > 0 && node >= w.plan.validators+w.plan.spares-w.plan.bareLast {
			return nil, store.ErrNoOpening
		}
		return io.NopCloser(bytes.NewReader(w.opening)), nil
	}
	options := store.Options{SegmentBytes: 2048, PieceAccounts: 16}
	if w.plan.bulky {
		options = store.Options{SegmentBytes: 1 << 20, PieceAccounts: 4096}
	}
	options.DeferOpening = true
	options.ShareFrom = int(min(w.plan.seed%3, 1)) // most worlds share memory as large ledgers do
	return store.Open(dir, w.genesis, opening, options)
}

// note counts an event and traces it.
func (w *world) note(what string, about ...any) {
	w.counts[what]++
	if w.trace != nil {
		w.tracef("%s %v", what, about)
	}
}

func (w *world) nodesWhere(match func(*node) bool) (found []*node) {
	for _, n := range w.nodes {
		if match(n) {
			found = append(found, n)
		}
	}
	return found
}

// withAny calls do on one random node that matches, if there is one.
func (w *world) withAny(match func(*node) bool, do func(*node)) {
	if found := w.nodesWhere(match); len(found) > 0 {
		do(pick(w.dice, found...))
	}
}

func each(nodes []*node, do func(*node)) {
	for _, n := range nodes {
		do(n)
	}
}
