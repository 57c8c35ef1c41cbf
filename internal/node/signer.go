package node

import (
	"context"
	"crypto"
	"errors"
	"time"

	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/statement"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/peer/mesh"
	"harbor.example/kestrel/internal/replica/signer"
	"harbor.example/kestrel/internal/signerlink"
)

// signing is the key that peers and the anchor know the node by, wherever that is.
type signing struct {
	dir, memory disk.Dir
	statements  statement.Signer
	identity    crypto.Signer
	// lease is nil if the key is the home's own.
	lease *signer.Lease
}

// openSigning comes before the anchor is challenged, whose answer must show what any earlier holder of the lease has done.
func (n *node) openSigning(ctx context.Context) (err error) {
	s, link := &n.signing, n.home.Config.Signer
	if s.dir, err = disk.OS(n.home.Path(home.SignerDir)); err != nil {
		return err
	}
	if s.memory, err = home.OpenMemory(); err != nil {
		return err
	}
	if link == nil {
		s.statements, s.identity = statement.Local(n.home.Key), mesh.Identity(n.home.Key)
		return nil
	}
	client := signerlink.NewClient(ctx, link.Address, n.home.Key, link.Key)
	if s.lease, err = signer.OpenLease(s.dir, s.memory, n.chainID, link.Key, client); err != nil {
		return err
	}
	n.closers = append(n.closers, s.lease.Copy().Close)
	s.statements, s.identity = s.lease, client.Identity(s.lease)
	watch := signerWatch{node: n, client: client}
	for nonce := newChallenge(); ; {
		granted, err := s.lease.Apply(nonce)
		if err != nil {
			return err
		}
		if granted {
			break
		}
		if err := watch.rest(ctx); err != nil {
			return err
		}
	}
	n.log.Info("took the signer's lease", "signer", link.Address, "record_trusted", !s.lease.Copy().Record().Recovering)
	n.tasks.Go(func() error { return watch.renew(ctx) })
	return nil
}

// A signerWatch tells the operator how the signer fares.
type signerWatch struct {
	*node
	client *signerlink.Client
	// toldAt is when a failure was last logged, or zero if the last call went well.
	toldAt time.Time
}

const retellSignerEvery = 30 * time.Second

func (w *signerWatch) renew(ctx context.Context) error {
	for w.rest(ctx) == nil {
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
	w.contact.SetSigner(w.client.Takes(), failure)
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
