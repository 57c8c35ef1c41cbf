package signer

import (
	"errors"
	"sync"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/statement"
)

// Calls are a Keeper's methods, as a node reaches them. They are safe for concurrent use, and give up after a short while.
type Calls interface {
	Lease(Application) (Grant, error)
	Write(Write) (chain.Signature, error)
	Attest(Digests, []statement.Statement) ([]chain.Signature, error)
}

// A Lease is one start's use of a signer. Its exported methods are safe for concurrent use, but for two calls of Apply.
type Lease struct {
	own   *Signer
	calls Calls

	mu      sync.Mutex
	known   Digests
	granted bool
	partner chain.Key
	// shared is the most entries that the signer has been told of.
	shared uint64
	// failure is that of the last call. ErrStale stays, since all that the node has decided since rests on a wrong record.
	failure error
}

// OpenLease loads the node's copy of a signer's record. The copy may be a local key's record, or missing.
func OpenLease(dir, memory disk.Dir, chainID chain.Hash, validator chain.Key, calls Calls) (*Lease, error) {
	own, err := openNodesRecord(dir, memory, owner{chainID, validator})
	if err != nil {
		return nil, err
	}
	return &Lease{own: own, calls: calls}, nil
}

// Apply asks for the lease, and saves the record that comes with it. It may be repeated until it is granted.
// The error is of the node's own disk, and Failure says why a lease was not granted.
func (l *Lease) Apply(nonce chain.Hash, standby *Standby) (granted bool, err error) {
	grant, failure := l.calls.Lease(Application{ChainID: l.own.owner.ChainID, Copy: l.own.record, Witness: l.own.said, Nonce: nonce, Standby: standby})
	if failure == nil {
		l.own.rebooted = l.own.rebooted && grant.Record.Recovering
		err = errors.Join(l.own.keepQuorum(grant.Quorum), l.own.save(grant.Record))
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.failure, l.granted, l.partner = failure, failure == nil && err == nil, grant.Partner
	l.known.Confirmed, l.known.Sent = grant.Record.Digest, grant.Record.Digest
	return l.granted, err
}

// SetWell tells the signer, with the calls that follow, whether the node does the validator's work.
func (l *Lease) SetWell(well bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.known.Unwell = !well
}

// Copy returns the node's record, which has no key to sign with.
func (l *Lease) Copy() *Signer { return l.own }

// Displaces reports that the lease has ever changed hands, so that some process may have links that it has no right to.
// It must be called before the node signs.
func (l *Lease) Displaces() bool { return !l.own.record.Displaced.IsZero() }

// Public returns the validator's key.
func (l *Lease) Public() chain.Key { return l.own.owner.Key }

// Failure says why the last call failed, or returns nil.
func (l *Lease) Failure() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.failure
}

// Use makes a call that names the record, and repeats it if one of the node's own writes has overtaken it.
func (l *Lease) Use(call func(Digests) error) error {
	for {
		l.mu.Lock()
		known, failure, granted := l.known, l.failure, l.granted
		l.mu.Unlock()
		if !granted {
			return ErrStandBy
		}
		if errors.Is(failure, ErrStale) {
			return failure
		}
		err := call(known)
		l.mu.Lock()
		overtaken := errors.Is(err, ErrStale) && (l.known.Confirmed != known.Confirmed || l.known.Sent != known.Sent)
		if !overtaken && !errors.Is(l.failure, ErrStale) {
			l.failure = err
		}
		l.mu.Unlock()
		if !overtaken {
			return err
		}
	}
}

// Renew must be called about each RenewEvery. It also finds out whether the signer is there.
func (l *Lease) Renew() { _, _ = l.attest(nil) } // Failure has the outcome

// Sign implements statement.Signer.
func (l *Lease) Sign(s statement.Statement) (chain.Signature, error) {
	signatures, err := l.attest([]statement.Statement{s})
	if err != nil {
		return chain.Signature{}, err
	}
	return signatures[0], nil
}

func (l *Lease) attest(statements []statement.Statement) (signatures []chain.Signature, err error) {
	err = l.Use(func(known Digests) (err error) {
		signatures, err = l.calls.Attest(known, statements)
		if err == nil {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.shared = max(l.shared, known.Holds.Entries)
		}
		return err
	})
	return signatures, err
}

// prepare returns the next write, and the copy that it leads to. The write before must have been confirmed.
func (l *Lease) prepare(request *Request, quorum []byte) (Write, Record, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	w := Write{Builds: l.own.record.Digest, Marks: l.own.record.Marks, Request: request, Quorum: quorum, Holds: l.known.Holds}.digested()
	next, err := l.own.record.written(w)
	if err == nil {
		l.known.Sent = next.Digest
	}
	return w, next, err
}

func (l *Lease) write(w Write) (signature chain.Signature, err error) {
	err = l.Use(func(Digests) (err error) {
		signature, err = l.calls.Write(w)
		return err
	})
	if err == nil {
		l.mu.Lock()
		l.known.Confirmed = l.known.Sent
		l.mu.Unlock()
	}
	return signature, err
}
