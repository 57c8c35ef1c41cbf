package node

import (
	"context"
	"crypto"
	"errors"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/statement"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/peer/mesh"
	"harbor.example/kestrel/internal/replica"
	"harbor.example/kestrel/internal/replica/signer"
	"harbor.example/kestrel/internal/signerlink"
)

// signing is the key that peers and the anchor know the node by, wherever that is.
type signing struct {
	dir, memory disk.Dir
	statements  presentKey
	identity    crypto.Signer
	displaces   bool
	// lease is nil if the key is the home's own.
	lease *signer.Lease
	// standsByFor is the validator, if the node starts as its standby.
	standsByFor chain.Key
}

// openSigning comes before the anchor is challenged, whose answer must show what any earlier holder of the lease has done.
func (n *node) openSigning(ctx context.Context) (err error) {
	s, link := &n.signing, n.home.Config.Signer
	if s.dir, err = n.metrics.timedFolder(n.home.Path(home.SignerDir)); err != nil {
		return err
	}
	if s.memory, err = home.OpenMemory(); err != nil {
		return err
	}
	s.statements.set(statement.Local(n.home.Key))
	s.identity = mesh.Identity(n.home.Key)
	if link == nil {
		return nil
	}
	watch := signerWatch{node: n, client: signerlink.NewClient(ctx, link.Address, n.home.Key, link.Key)}
	if s.lease, err = signer.OpenLease(s.dir, s.memory, n.chainID, link.Key, watch.client); err != nil {
		return err
	}
	n.closers = append(n.closers, s.lease.Copy().Close)
	if err := watch.apply(ctx); err != nil {
		return err
	}
	if watch.standsBy {
		n.log.Info("standing by", "signer", link.Address)
		s.standsByFor = link.Key
		if peers := n.home.Config.Peers; !peers.Hidden && peers.Dialable() == "" {
			n.log.Warn("set peers.advertise, or no peer can dial this node once it has taken over", "listen", peers.Listen)
		}
	} else {
		n.log.Info("took the signer's lease", "signer", link.Address, "record_trusted", !s.lease.Copy().Record().Recovering)
		s.statements.set(s.lease)
		s.identity, s.displaces = watch.client.Identity(s.lease), s.lease.Displaces()
	}
	n.tasks.Go(func() error { return watch.run(ctx) })
	return nil
}

// tell gives a replica its key. A standby's own signs no vote, so it has no record to keep.
func (s *signing) tell(cfg *replica.Config) {
	if s.standsByFor == (chain.Key{}) {
		cfg.Lease, cfg.SignerDir, cfg.Memory = s.lease, s.dir, s.memory
	} else {
		cfg.StandsByFor, cfg.SignerDir, cfg.Memory = s.standsByFor, disk.NewMemory(), disk.NewMemory()
	}
}

// validator signs as the validator, or fails while the node stands by.
func (s *signing) validator() statement.Signer {
	if s.lease != nil {
		return s.lease
	}
	return &s.statements
}

// A signerWatch tells the operator how the signer fares.
type signerWatch struct {
	*node
	client *signerlink.Client
	// toldAt is when a failure was last logged, or zero if the last call went well.
	toldAt   time.Time
	standsBy bool
}

const retellSignerEvery = 30 * time.Second

// apply returns once the node has the lease, or is to stand by.
func (w *signerWatch) apply(ctx context.Context) error {
	for nonce := newChallenge(); ; {
		granted, err := w.signing.lease.Apply(nonce, nil)
		w.standsBy = signer.IsStandingBy(w.signing.lease.Failure())
		if granted || w.standsBy || err != nil {
			return err
		}
		if err := w.rest(ctx); err != nil {
			return err
		}
	}
}

func (w *signerWatch) run(ctx context.Context) error {
	if w.standsBy {
		if err := w.standBy(ctx); err != nil {
			return err
		}
	}
	for w.rest(ctx) == nil {
		// A standby that is current takes over from a node that takes long to load, or whose loop has stopped.
		w.signing.lease.SetWell(w.isLoaded() && w.loop.well.Load() && time.Since(w.loop.lastPass()) < lease)
		w.signing.lease.Renew()
		if failure := w.signing.lease.Failure(); errors.Is(failure, signer.ErrStale) {
			return failure
		}
	}
	return nil
}

// rest reports the last call's outcome, and waits until the next is due.
func (w *signerWatch) rest(ctx context.Context) error {
	failure, wasDown := w.signing.lease.Failure(), !w.toldAt.IsZero()
	if signer.IsStandingBy(failure) {
		failure = nil
	}
	w.contact.SetSigner(w.client.Takes(), w.standsBy, failure)
	switch {
	case ctx.Err() != nil:
	case failure != nil && time.Since(w.toldAt) > retellSignerEvery:
		w.log.Warn("can't use the signer, so this node does not vote", "cause", failure)
		w.toldAt = time.Now()
	case failure == nil && wasDown:
		w.log.Info("the signer answers")
		w.toldAt = time.Time{}
	}
	if wasDown != (failure != nil) && w.isLoaded() {
		w.loop.wake()
	}
	return wait.For(ctx, signer.RenewEvery)
}

func (n *node) isLoaded() bool { return n.front.opened.Load() != nil }
