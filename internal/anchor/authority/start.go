package authority

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/keyring"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/reclog"
)

const (
	// startName holds what lets a start skip the log before the newest summary. Like the tables it is
	// a cache: without it the anchor reads the whole log, as it does with the files of an earlier version.
	startName    = "start"
	startVersion = 4
	// startWithoutDeposits is read too, since a start may be all that leads past a lost file.
	startWithoutDeposits = 3
	// loadRun is the most entries that a start holds unfolded.
	loadRun = 2048
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A start file is this, a depositsEnd, the summary's record, and a checksum.
type startHead struct {
	Version    uint32
	Departed   departedEnds
	NonceFloor uint64
}

// Load reads the log from dir, and signs nothing new. The log may be an old copy: see RollCall.
func Load(g *chain.Genesis, key chain.Signer, v chain.Verifier, dir disk.Dir) (*Authority, error) {
	return LoadWith(g, keyring.New(key), v, dir)
}

// LoadWith is Load for a member that may hold later keys.
func LoadWith(g *chain.Genesis, ring *keyring.Ring, v chain.Verifier, dir disk.Dir) (*Authority, error) {
	if key := ring.First(); key.Public() != g.Anchor {
		return nil, fmt.Errorf("key is %s, but genesis names the anchor %s", key.Public(), g.Anchor)
	}
	names, err := dir.List()
	if err != nil {
		return nil, err
	}
	if slices.Contains(names, condemnedName) {
		return nil, ErrSecondHistory
	}
	if slices.Contains(names, startName) {
		// A copy that was made of a running anchor may have a start that is newer than its other files.
		a, failure := load(g, ring, v, dir, true)
		if errors.Is(failure, ErrNoSecret) || errors.Is(failure, anchor.ErrTooOld) {
			return nil, failure
		}
		if failure == nil && !a.Escrow.deposits.unread && a.TableCheck()() == nil {
			return a, nil
		}
		// The start may be all that leads past a lost file.
		switch err := newShelf(dir, g.ChainID()).Check(func() error { return nil }); {
		case err != nil && failure == nil:
			return a, nil
		case err != nil:
			return nil, fmt.Errorf("open the anchor's log: %w", err)
		case failure == nil:
			if err := a.Close(); err != nil {
				return nil, err
			}
		}
		if err := dir.Remove(startName); err != nil {
			return nil, err
		}
	}
	a, err := load(g, ring, v, dir, false)
	if err != nil { // it may blame the file after a short one
		err = cmp.Or(newShelf(dir, g.ChainID()).Check(func() error { return nil }), err)
	}
	return a, err
}

func load(g *chain.Genesis, ring *keyring.Ring, v chain.Verifier, dir disk.Dir, skipping bool) (a *Authority, err error) {
	shelf := newShelf(dir, g.ChainID())
	shelf.index, err = openTable[place](dir, g.ChainID(), indexName)
	if err != nil {
		return nil, err
	}
	left := &departed{salt: ring.First().Sign(chain.Digest("kestrel/departed/v1", []chain.Hash{g.ChainID()}))}
	left.table, err = openTable[departure](dir, g.ChainID(), departedName)
	if err != nil {
		return nil, errors.Join(err, shelf.close())
	}
	outcomes, err := openTable[outcome](dir, g.ChainID(), depositsName)
	if err != nil {
		return nil, errors.Join(err, shelf.close(), left.file.Close())
	}
	moved, err := openTable[movementRow](dir, g.ChainID(), movementsName)
	if err != nil {
		return nil, errors.Join(err, shelf.close(), left.file.Close(), outcomes.file.Close())
	}
	d := &drafter{genesis: g, log: anchor.NewLog(g), key: ring.First(), verifier: v}
	a = &Authority{
		drafter: d, ring: ring, period: anchor.DefaultPeriod, dir: dir, shelf: shelf,
		Proofs:   &Proofs{drafter: d},
		Stakes:   &Stakes{d, admissions{keys: map[chain.Key]anchor.Standing{}, departed: left}},
		Rules:    &Rules{d},
		Escrow:   &Escrow{drafter: d, deposits: &deposits{table: outcomes, newest: map[uint32]uint64{}}, movements: &movements{table: moved}},
		Requests: &Requests{drafter: d, petition: petition{}, echoed: map[chain.Key]echo{}},
	}
	var from reclog.Ref
	if skipping {
		from, err = a.readStart()
	} else {
		a.Stakes.admissions.follow(a.log)
	}
	if err == nil {
		err = a.replay(from)
	}
	if err == nil {
		err = shelf.refill.load()
	}
	if err == nil {
		err = a.noteRefills()
	}
	if err != nil {
		return nil, errors.Join(err, a.Close())
	}
	a.log.DatePutOff(a.shelvedEntry)
	a.agreed.Log = a.log.Whole()
	return a, nil
}

// readStart returns a place in the log at or before the summary's last entry.
func (a *Authority) readStart() (from reclog.Ref, err error) {
	data, err := disk.ReadAll(a.dir, startName)
	if err != nil {
		return from, err
	}
	var head startHead
	end := len(data) - crc32.Size
	used, err := binary.Decode(data[:max(end, 0)], binary.BigEndian, &head)
	if err != nil || (head.Version != startVersion && head.Version != startWithoutDeposits) ||
		binary.BigEndian.Uint32(data[end:]) != crc32.Checksum(data[:end], castagnoli) {
		return from, reclog.ErrDamaged
	}
	var outcomes depositsEnd
	if head.Version == startVersion {
		more, err := binary.Decode(data[used:end], binary.BigEndian, &outcomes)
		if used += more; err != nil {
			return from, reclog.ErrDamaged
		}
	}
	_, summary, err := anchor.DecodeRecord(data[used:end])
	if err != nil || summary == nil {
		return from, reclog.ErrDamaged
	}
	if err := a.log.CheckSummary(a.verifier, summary); err != nil {
		return from, err
	}
	a.Stakes.admissions.floor = head.NonceFloor
	a.Stakes.admissions.departed.departedEnds = head.Departed
	at, err := a.shelf.index.read(summary.Last.Index / indexEvery)
	a.shelf.rows = summary.Last.Index/indexEvery + 1
	if err = errors.Join(err, a.startFrom(summary), a.Escrow.deposits.resume(outcomes)); err == nil && head.Version == startWithoutDeposits {
		err = a.Escrow.deposits.skip(summary, a.log, 0, 0)
		a.Escrow.deposits.unread = a.Escrow.deposits.UnseenUntil != 0 || a.log.Escrow().IsOpen()
	}
	a.Escrow.movements.rows = a.log.Escrow().Base.Movements // if the file lacks them, its check has the whole log read
	return at.Ref, err
}

// startFrom goes on from a summary that lies past the end of the log.
func (a *Authority) startFrom(s *anchor.Summary) error {
	if err := a.log.StartFrom(s); err != nil {
		return err
	}
	a.summary, a.timing.due, a.shelf.next.Registrations = s, a.log.Epoch().Ends, a.log.Registrations()
	a.Stakes.admissions.follow(a.log)
	return a.followKey()
}

// skipGap is startFrom when the entries before the summary are lost. Any key may have left in them, with a nonce that
// nobody knows. But no nonce has ever passed the number of registrations, so none from that number on is used.
func (a *Authority) skipGap(s *anchor.Summary) error {
	held, moved, refused := a.log.Registrations(), a.log.Escrow().Supply().Movements, a.log.Refusals().Count
	if err := a.startFrom(s); err != nil {
		return err
	}
	if a.log.FirstCursor() > held {
		a.Stakes.admissions.floor = a.log.FirstCursor()
	}
	return errors.Join(a.Escrow.deposits.skip(s, a.log, moved, refused), a.Escrow.movements.follow(a.log))
}

// replay folds the records from a place on, a run at a time, so that a long log takes no more memory than a short one.
func (a *Authority) replay(from reclog.Ref) (err error) {
	var run []anchor.Entry
	began := a.summary
	found := began == nil
	fold := func() error {
		added, err := a.log.Extend(a.verifier, run)
		if run = run[:0]; errors.Is(err, anchor.ErrTooOld) {
			return err
		} else if err != nil {
			return fmt.Errorf("the saved log is damaged or of another chain: %w", err)
		}
		if err := a.admit(added); err != nil {
			return err
		}
		return a.advance()
	}
	a.shelf.store, err = reclog.OpenShelved(a.dir, a.shelf.name, segmentBytes, from.Segment, func(ref reclog.Ref, record []byte) error {
		if ref.Segment == from.Segment && ref.Offset < from.Offset {
			return nil
		}
		e, gap, err := anchor.DecodeRecord(record)
		switch {
		case err != nil:
			return err
		case !found:
			found = e.Signature == began.Last.Signature
			return nil
		case gap != nil:
			if err := errors.Join(fold(), a.log.CheckSummary(a.verifier, gap)); err != nil {
				return err
			}
			err = a.skipGap(gap)
		default:
			if run = append(run, e); len(run) == loadRun {
				err = fold()
			}
		}
		return errors.Join(err, a.shelf.note(ref, &e))
	})
	switch {
	case err != nil:
		return fmt.Errorf("open the anchor's log: %w", err)
	case !found:
		return errors.New("the log ends before its summary")
	}
	if err := fold(); err != nil || a.summary == began {
		return err
	}
	return a.saveStart()
}

// advance signs each summary that is due, and drops from memory what that stands for.
func (a *Authority) advance() error {
	if err := a.followKey(); err != nil {
		return err
	}
	for s := a.log.Summarize(a.key, a.period); s != nil; s = a.log.Summarize(a.key, a.period) {
		a.summary = s
		if err := errors.Join(a.log.StartFrom(s), a.Stakes.admissions.retire()); err != nil {
			return err
		}
	}
	return nil
}

// summarize is advance for entries that have just been saved.
func (a *Authority) summarize() error {
	before := a.summary
	if err := a.advance(); err != nil {
		return a.fail(err)
	}
	if a.summary == before {
		return nil
	}
	return a.saveStart()
}

// saveStart first syncs the rows that the start relies on.
func (a *Authority) saveStart() error {
	left := a.Stakes.admissions.departed
	outcomes, err := a.Escrow.deposits.endAt(a.summary.Len())
	if err := errors.Join(err, a.Stakes.admissions.retire(), left.file.Sync(), a.Escrow.deposits.file.Sync(), a.Escrow.movements.file.Sync(), a.shelf.index.file.Sync()); err != nil {
		return a.fail(err)
	}
	var data bytes.Buffer
	must.Do(binary.Write(&data, binary.BigEndian, &startHead{startVersion, left.departedEnds, a.Stakes.admissions.floor}))
	must.Do(binary.Write(&data, binary.BigEndian, outcomes))
	data.Write(a.summary.Record())
	whole := binary.BigEndian.AppendUint32(data.Bytes(), crc32.Checksum(data.Bytes(), castagnoli))
	_, last := a.shelf.store.Segments()
	if err := errors.Join(disk.Replace(a.dir, startName, disk.Bytes(whole)), a.shelf.store.DropBefore(last)); err != nil {
		return a.fail(err)
	}
	return nil
}
