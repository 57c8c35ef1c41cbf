package signer

import (
	"errors"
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
	Genesis     *chain.Genesis
	Key         chain.Signer
	Verifier    chain.Verifier
	// NeverRestored is the operator's word that Dir is never an old copy.
	NeverRestored bool
	// Standbys lets a node take over on the signer's word alone.
	Standbys bool
}

// A Keeper is all that a signer's process decides. It serves one node at a time, which holds the lease by
// knowing the record's digest. One caller at a time. After an error of the disk it must be opened again.
type Keeper struct {
	*book
	key                     chain.Signer
	neverRestored, standbys bool
	// synced says that this process has saved the record.
	synced bool
	turns
	// held is the most that a holder has told this process of. It needs no disk, since a takeover without it assumes the worst.
	held Holdings
	roll chain.Hash
	dir  disk.Dir

	genesis  *chain.Genesis
	verifier chain.Verifier
	horizon  *horizon

	// HandOver is the operator's wish that a standby take over now.
	HandOver bool
}

// OpenKeeper loads the record, and writes nothing.
func OpenKeeper(cfg KeeperConfig, now chain.Time) (*Keeper, error) {
	o := owner{cfg.Genesis.ChainID(), cfg.Key.Public()}
	roll, err := readRoll(cfg.Dir)
	if err != nil {
		return nil, err
	}
	seen, err := readHorizon(cfg.Dir)
	if err != nil {
		return nil, err
	}
	b, err := openBook(cfg.Dir, cfg.Memory, KeepersWitnessName(o.ChainID, o.Key), o)
	if err != nil {
		return nil, err
	}
	return &Keeper{
		book: b, roll: roll, dir: cfg.Dir, key: cfg.Key, neverRestored: cfg.NeverRestored, standbys: cfg.Standbys,
		turns: turns{heard: now, well: now, wanted: now}, genesis: cfg.Genesis, verifier: cfg.Verifier, horizon: seen,
	}, nil
}

// sound reports that the record is the newest, by the word of this machine alone.
func (k *Keeper) sound() bool {
	return k.said == Vouched || (k.neverRestored && k.said == Forgotten)
}

// Lease ends any other node's.
func (k *Keeper) Lease(now chain.Time, a Application) (grant Grant, err error) {
	if !a.ChainID.IsZero() && a.ChainID != k.owner.ChainID {
		return grant, fmt.Errorf("%w: the signer is on chain %s, and the node on %s; give both the same genesis.toml", ErrRefused, k.owner.ChainID, a.ChainID)
	}
	if err := k.admit(now, a); err != nil {
		return grant, err
	}
	next := k.judge(a)
	if a.Standby != nil {
		next = k.takeOver(a)
		grant.Quorum, err = k.quorum()
	}
	if err != nil {
		return grant, err
	}
	if !agree(k.record, a.Copy) {
		next.Displaced = k.record.Digest
	}
	next.Prior = a.Copy.Digest // so that the two still agree if the node never hears of this
	next.Digest = chain.Digest("kestrel/record-lease/v1", []chain.Hash{k.record.Digest, a.Nonce})
	k.grant(now, a.Standby != nil && !k.HandOver)
	grant.Record = next
	return grant, k.sync(next)
}

// judge trusts the record only if both machines have it. Either's word alone won't do, since
// a machine that is restored with its memory vouches for an old one.
func (k *Keeper) judge(a Application) Record {
	own := k.record
	if !agree(own, a.Copy) && !k.horizon.covers(own) {
		own = k.horizon.clamped(own) // the node that said so is gone, and may have been a thief
	}
	next := a.Copy.covering(own)
	next.Displaced = own.Displaced
	if !agree(own, a.Copy) || k.said == Denied || a.Witness == Denied || (!k.sound() && a.Witness != Vouched) {
		next.Marks = next.WithFloor(own.FloorFork, own.Floor)
		next.Inherits = next.Inherits.with(own.Inherits)
		return next.doubted()
	}
	if own.Prior == a.Copy.Digest {
		next.Marks = own.Marks
	}
	if k.said != Vouched || a.Witness != Vouched {
		return k.renamed(next)
	}
	return next
}

// renamed is for a record that some machine left behind may still have, under its present name. That matters only if the signer can go back.
func (k *Keeper) renamed(r Record) Record {
	if !k.neverRestored && !r.Name.IsZero() {
		r.Replaces, r.Name = r.Name, chain.Hash{}
	}
	return r
}

// Write saves the next record, and then signs its request, if it has one. The last write may be repeated.
func (k *Keeper) Write(now chain.Time, w Write) (signature chain.Signature, err error) {
	if err := k.Confirm(now, Digests{Confirmed: w.Builds, Sent: w.Digest, Unwell: true, Holds: w.Holds}); err != nil {
		return signature, err
	}
	if err := k.look(w.Sight); err != nil {
		return signature, err
	}
	if r := w.Request; r != nil && !k.horizon.reaches(r.Ballot.Fork, r.Ballot.Height) {
		return signature, fmt.Errorf("%w: %s", ErrUnseen, r.Ballot.Position)
	}
	next, err := k.record.written(w)
	if err != nil {
		return signature, err
	}
	if next != k.record || !k.synced {
		if err := errors.Join(k.keepQuorum(w.Quorum), k.sync(next)); err != nil {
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
func (k *Keeper) Confirm(now chain.Time, known Digests) error {
	if k.standbys {
		k.heard = now // even a stale node is about to show its copy, which may be the newest
	}
	if digest := k.record.Digest; !k.record.Shared() || !k.sound() || (digest != known.Confirmed && digest != known.Sent) {
		return ErrStale
	}
	k.heard, k.held = now, k.held.with(known.Holds)
	if !known.Unwell {
		k.noteWell(now)
	}
	return k.keepRoll(known.Holds.Roll)
}

// Attest signs statements for the lease's holder. It writes nothing but the name of a new roll call.
func (k *Keeper) Attest(now chain.Time, known Digests, statements []statement.Statement) ([]chain.Signature, error) {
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
