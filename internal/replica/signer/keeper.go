package signer

import (
	"fmt"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/statement"
)

const (
	// RenewEvery is how often the lease's holder shows that it is there.
	RenewEvery = 100 * time.Millisecond
	// lapseAfter only keeps two nodes from taking the lease in turns. No signature is safe because of it.
	lapseAfter = 5 * RenewEvery
)

// KeeperConfig is what a Keeper is built from.
type KeeperConfig struct {
	// Memory must outlive the process, and must not go back when a disk is restored.
	Dir, Memory disk.Dir
	ChainID     chain.Hash
	Key         chain.Signer
	// NeverRestored is the operator's word that Dir is never an old copy.
	NeverRestored bool
}

// A Keeper is all that a signer's process decides. It serves one node at a time, which holds the lease by
// knowing the record's stamp. One caller at a time. After an error of the disk it must be opened again.
type Keeper struct {
	*book
	key           chain.Signer
	neverRestored bool
	// synced says that this process has saved the record.
	synced bool
	heard  chain.Time
}

// OpenKeeper loads the record, and writes nothing.
func OpenKeeper(cfg KeeperConfig, now chain.Time) (*Keeper, error) {
	o := owner{cfg.ChainID, cfg.Key.Public()}
	b, err := openBook(cfg.Dir, cfg.Memory, KeepersWitnessName(o.ChainID, o.Key), o)
	if err != nil {
		return nil, err
	}
	return &Keeper{book: b, key: cfg.Key, neverRestored: cfg.NeverRestored, heard: now}, nil
}

// sound reports that the record is the newest, by the word of this machine alone.
func (k *Keeper) sound() bool {
	return k.said == Vouched || (k.neverRestored && k.said == Forgotten)
}

// Lease ends any other node's, and returns the record that the applicant must save as its copy.
func (k *Keeper) Lease(now chain.Time, a Application) (Record, error) {
	if k.record.Shared() && !agree(k.record, a.Copy) && now.Sub(k.heard) < lapseAfter {
		return Record{}, ErrHeld
	}
	next := k.judge(a)
	next.Prior = a.Copy.Stamp // so that the two still agree if the node never hears of this
	next.Stamp = chain.Digest("kestrel/record-lease/v1", []chain.Hash{k.record.Stamp, a.Nonce})
	k.heard = now
	return next, k.sync(next)
}

// judge trusts the record only if both machines have it. Either's word alone won't do, since
// a machine that is restored with its memory vouches for an old one.
func (k *Keeper) judge(a Application) Record {
	own := k.record
	next := a.Copy.covering(own)
	if !agree(own, a.Copy) || k.said == Denied || a.Witness == Denied || (!k.sound() && a.Witness != Vouched) {
		next.Marks = next.WithFloor(own.FloorFork, own.Floor)
		return next.doubted()
	}
	if own.Prior == a.Copy.Stamp {
		next.Marks = own.Marks
	}
	// One of the two may be a copy, whose original still runs somewhere under the record's name.
	if !k.neverRestored && (k.said != Vouched || a.Witness != Vouched) && !next.Name.IsZero() {
		next.Replaces, next.Name = next.Name, chain.Hash{}
	}
	return next
}

// Write saves the next record, and then signs its request, if it has one. The last write may be repeated.
func (k *Keeper) Write(now chain.Time, w Write) (signature chain.Signature, err error) {
	if err := k.Confirm(now, Stamps{w.Builds, w.Stamp}); err != nil {
		return signature, err
	}
	next, err := k.record.written(w)
	if err != nil {
		return signature, err
	}
	if next != k.record || !k.synced {
		if err := k.sync(next); err != nil {
			return signature, err
		}
	}
	if w.Request != nil {
		signature = k.vote(k.key, w.Request.Ballot).Signature
	}
	return signature, nil
}

func (k *Keeper) sync(next Record) error {
	err := k.save(next)
	k.synced = err == nil
	return err
}

// Confirm renews the lease of a node that knows the record. A keeper that has rebooted confirms nobody: its disk may have
// gone back to when some node, asleep since, held the lease. A node that starts afresh learns of that from the anchor.
func (k *Keeper) Confirm(now chain.Time, known Stamps) error {
	if stamp := k.record.Stamp; !k.record.Shared() || !k.sound() || (stamp != known.Confirmed && stamp != known.Sent) {
		return ErrStale
	}
	k.heard = now
	return nil
}

// Attest signs statements for the lease's holder. It writes nothing.
func (k *Keeper) Attest(now chain.Time, known Stamps, statements []statement.Statement) ([]chain.Signature, error) {
	if err := k.Confirm(now, known); err != nil {
		return nil, err
	}
	signatures := make([]chain.Signature, len(statements))
	for i, s := range statements {
		if !s.Listed() {
			return nil, fmt.Errorf("%w: it signs nothing with the tag %.64q", ErrRefused, s.Tag)
		}
		signatures[i] = k.key.Sign(s.Digest())
	}
	return signatures, nil
}

// MayBeOld reports that a signer has a record which its memory does not vouch for. The signer may be running.
func MayBeOld(dir, memory disk.Dir, chainID chain.Hash, key chain.Key) (bool, error) {
	const tries = 5 // a write can come between the reading of the record and that of its witness
	for range tries {
		b, err := openBook(dir, memory, KeepersWitnessName(chainID, key), owner{chainID, key})
		if err != nil {
			return false, err
		}
		if err := b.Close(); err != nil || b.said == Vouched || !b.record.Shared() {
			return false, err
		}
	}
	return true, nil
}
