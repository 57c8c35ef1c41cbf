package sim

import (
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/statement"
	"harbor.example/kestrel/internal/replica/signer"
)

var errSignerUnreachable = errors.New("simulated signer out of reach")

// A signerMachine runs a node's Keeper. Calls take effect at once: the jobs that make them take the time.
type signerMachine struct {
	// n is the last node to have held its lease.
	n   *node
	key chain.Signer
	// index is that of its first node.
	index              int
	standbys, handOver bool
	disk, memory       *disk.Memory
	// keeper is nil until the first call after a start.
	keeper *signer.Keeper
	fuse   *fuse
	// off takes no calls, and loss is the share of the rest that take effect and get no answer.
	off  bool
	loss float64
}

// An image is all that a snapshot of a virtual machine holds, but for its process. A signer's has no data.
type image struct{ data, signerDisk, memory *disk.Memory }

func (i image) clone() image {
	if i.data != nil {
		i.data = i.data.Clone()
	}
	return image{i.data, i.signerDisk.Clone(), i.memory.Clone()}
}

func (n *node) image() image          { return image{n.data, n.signerDisk, n.memory}.clone() }
func (s *signerMachine) image() image { return image{nil, s.disk, s.memory}.clone() }

func (n *node) giveSigner() {
	n.signer = &signerMachine{n: n, key: n.key, index: n.index, disk: disk.NewMemory(), memory: disk.NewMemory()}
}

// Public and Sign make it the Keeper's key.
func (s *signerMachine) Public() chain.Key { return s.key.Public() }

func (s *signerMachine) Sign(digest chain.Hash) chain.Signature {
	s.n.signatures.note(digest)
	return s.key.Sign(digest)
}

// become ends the process, which the next call starts again.
func (s *signerMachine) become(i image) {
	s.keeper, s.fuse, s.disk, s.memory = nil, nil, i.signerDisk, i.memory
}

func (s *signerMachine) kill() { s.become(s.image()) }

func (s *signerMachine) cutPower() {
	s.become(image{nil, s.disk.Crash(s.n.w.dice.Rand), disk.NewMemory()})
}

func (s *signerMachine) call(do func() error) (err error) {
	w := s.n.w
	if s.off {
		return errSignerUnreachable
	}
	if s.keeper == nil {
		s.keeper, err = signer.OpenKeeper(signer.KeeperConfig{
			Dir: s.disk, Memory: s.memory, Genesis: w.genesis, Key: s, Verifier: w.verifier(), NeverRestored: w.plan.neverRestored, Standbys: s.standbys,
		}, w.now)
		w.must(err)
		s.disk.SetHook(func(disk.Op, string) error { return s.fuse.burn() })
	}
	s.keeper.HandOver = s.handOver
	switch err = do(); {
	case errors.Is(err, errPowerCut):
		w.note("signer crashed between two writes", s.n)
		pick(w.dice, s.cutPower, s.kill)()
	case errors.Is(err, signer.ErrRefused):
		w.fail("a signer refuses no honest node", "%s: %v", s.n, err)
	case s.loss > 0 && w.dice.chance(s.loss):
		return errSignerUnreachable
	}
	return err
}

func (c nodesCalls) Lease(a signer.Application) (grant signer.Grant, err error) {
	err = c.call(func(k *signer.Keeper) (err error) { grant, err = k.Lease(c.n.w.now, a); return err })
	if partner := c.from.partner; partner != nil {
		grant.Partner = partner.ownKey.Public()
	}
	return grant, err
}

func (c nodesCalls) Write(write signer.Write) (signature chain.Signature, err error) {
	err = c.call(func(k *signer.Keeper) (err error) { signature, err = k.Write(c.n.w.now, write); return err })
	return signature, err
}

func (c nodesCalls) Attest(known signer.Digests, all []statement.Statement) (signatures []chain.Signature, err error) {
	err = c.call(func(k *signer.Keeper) (err error) { signatures, err = k.Attest(c.n.w.now, known, all); return err })
	return signatures, err
}

// apply asks for the lease from a machine's disks. It returns nil if those fail.
func (n *node) apply(signerDisk, memory *disk.Memory) (lease *signer.Lease, granted bool) {
	lease, err := signer.OpenLease(signerDisk, memory, n.w.chainID, n.signer.Public(), nodesCalls{n.signer, n})
	if err == nil {
		granted, err = lease.Apply(n.w.dice.hash(), nil)
	}
	if errors.Is(err, errPowerCut) || errors.Is(err, errDiskFull) {
		return nil, false
	}
	n.w.must(err)
	return lease, granted
}

// nodesCalls implement signer.Calls. They fail while the node is out of its signer's reach, or has lost power.
type nodesCalls struct {
	*signerMachine
	from *node
}

func (c nodesCalls) call(do func(*signer.Keeper) error) error {
	if c.from.cutFromSigner || (c.from.fuse != nil && c.from.fuse.blown) {
		return errSignerUnreachable
	}
	return c.signerMachine.call(func() error { return do(c.keeper) })
}

// awaitLease tries the start again, unless the node is stopped or started meanwhile.
func (n *node) awaitLease() {
	if n.fuse != nil && n.fuse.blown {
		n.fuse, n.signerDisk = nil, n.signerDisk.Clone()
	}
	n.applications++
	attempt := n.applications
	n.w.after(signer.RenewEvery, func() {
		if n.applications == attempt {
			n.start()
		}
	})
}

// keepLease stands in for the node's goroutine that renews it. A node that can't use its signer makes no handshake.
func (p *process) keepLease() {
	p.later(signer.RenewEvery, func() {
		p.lease.SetWell(p.replica.KeepsLease())
		p.lease.Renew()
		if down := p.lease.Failure() != nil; down != p.signerDown || errors.Is(p.lease.Failure(), signer.ErrStale) {
			p.signerDown = down
			p.input(func() {})
			p.w.relink(p.node)
		}
		p.keepLease()
	})
}
