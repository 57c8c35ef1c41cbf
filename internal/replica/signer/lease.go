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
	Lease(Application) (Record, error)
	Write(Write) (chain.Signature, error)
	Attest(Stamps, []statement.Statement) ([]chain.Signature, error)
}

// A Lease is one start's use of a signer. Once Apply has succeeded, its exported methods are safe for concurrent use.
type Lease struct {
	own   *Signer
	calls Calls

	mu    sync.Mutex
	known Stamps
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
func (l *Lease) Apply(nonce chain.Hash) (granted bool, err error) {
	record, failure := l.calls.Lease(Application{Copy: l.own.record, Witness: l.own.said, Nonce: nonce})
	l.mu.Lock()
	l.failure, l.known = failure, Stamps{record.Stamp, record.Stamp}
	l.mu.Unlock()
	granted = failure == nil
	if granted {
		l.own.rebooted = l.own.rebooted && record.Recovering
		err = l.own.save(record)
	}
	return granted, err
}

// Copy returns the node's record, which has no key to sign with.
func (l *Lease) Copy() *Signer { return l.own }

// Public returns the validator's key.
func (l *Lease) Public() chain.Key { return l.own.owner.Key }

// Failure says why the last call failed, or returns nil.
func (l *Lease) Failure() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.failure
}

// Use makes a call that names the record, and repeats it if one of the node's own writes has overtaken it.
func (l *Lease) Use(call func(Stamps) error) error {
	for {
		l.mu.Lock()
		known, failure := l.known, l.failure
		l.mu.Unlock()
		if errors.Is(failure, ErrStale) {
			return failure
		}
		err := call(known)
		l.mu.Lock()
		overtaken := errors.Is(err, ErrStale) && l.known != known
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
	err = l.Use(func(known Stamps) (err error) {
		signatures, err = l.calls.Attest(known, statements)
		return err
	})
	return signatures, err
}

// prepare returns the next write, and the copy that it leads to. The write before must have been confirmed.
func (l *Lease) prepare(request *Request) (Write, Record, error) {
	w := Write{Builds: l.own.record.Stamp, Marks: l.own.record.Marks, Request: request}.stamped()
	next, err := l.own.record.written(w)
	if err == nil {
		l.mu.Lock()
		l.known.Sent = next.Stamp
		l.mu.Unlock()
	}
	return w, next, err
}

func (l *Lease) write(w Write) (signature chain.Signature, err error) {
	err = l.Use(func(Stamps) (err error) {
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
