package sim

import (
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/statement"
	"harbor.example/kestrel/internal/replica/signer"
)

var errSignerUnreachable = errors.New("simulated signer out of reach")

// A signerMachine runs a node's Keeper. It implements signer.Calls, which take effect at once: the jobs that make them take the time.
type signerMachine struct {
	n            *node
	disk, memory *disk.Memory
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
	n.signer = &signerMachine{n: n, disk: disk.NewMemory(), memory: disk.NewMemory()}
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
	if s.off || (s.n.fuse != nil && s.n.fuse.blown) {
		return errSignerUnreachable
	}
	if s.keeper == nil {
		s.keeper, err = signer.OpenKeeper(signer.KeeperConfig{
			Dir: s.disk, Memory: s.memory, ChainID: w.chainID, Key: watchedKey{s.n}, NeverRestored: w.plan.neverRestored,
		}, w.now)
		w.must(err)
		s.disk.SetHook(func(disk.Op, string) error { return s.fuse.burn() })
	}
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

func (s *signerMachine) Lease(a signer.Application) (record signer.Record, err error) {
	err = s.call(func() (err error) { record, err = s.keeper.Lease(s.n.w.now, a); return err })
	return record, err
}

func (s *signerMachine) Write(write signer.Write) (signature chain.Signature, err error) {
	err = s.call(func() (err error) { signature, err = s.keeper.Write(s.n.w.now, write); return err })
	return signature, err
}

func (s *signerMachine) Attest(known signer.Stamps, all []statement.Statement) (signatures []chain.Signature, err error) {
	err = s.call(func() (err error) { signatures, err = s.keeper.Attest(s.n.w.now, known, all); return err })
	return signatures, err
}

// apply asks for the lease from a machine's disks, and returns nil unless it is granted.
func (n *node) apply(signerDisk, memory *disk.Memory) *signer.Lease {
	lease, err := signer.OpenLease(signerDisk, memory, n.w.chainID, n.id, n.signer)
	granted := false
	if err == nil {
		granted, err = lease.Apply(n.w.dice.hash())
	}
	if err != nil && !errors.Is(err, errPowerCut) && !errors.Is(err, errDiskFull) {
		n.w.must(err)
	}
	if !granted || err != nil {
		return nil
	}
	return lease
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
		p.lease.Renew()
		if down := p.lease.Failure() != nil; down != p.signerDown || errors.Is(p.lease.Failure(), signer.ErrStale) {
			p.signerDown = down
			p.input(func() {})
			p.w.relink(p.node)
		}
		p.keepLease()
	})
}
