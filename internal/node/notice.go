package node

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/replica"
	"harbor.example/kestrel/keys"
)

const noticeName = "notice"

// A noticeFile keeps what the node has promised the anchor. That fits one sector, so overwriting it is atomic, and
// the anchor's signatures show any damage.
type noticeFile struct {
	disk.File
	saved promises
}

type promises struct {
	// Notice is the anchor's newest.
	Notice anchor.Notice
	// Roll is the last roll call that the node answered. Every poll names it, and no earlier group counts that poll.
	Roll chain.Hash
}

func openNotice(dir disk.Dir) (*noticeFile, error) {
	file, err := dir.Open(noticeName)
	if err != nil {
		return nil, err
	}
	f, data := &noticeFile{File: file}, make([]byte, binary.Size(promises{}))
	if _, err = file.ReadAt(data, 0); err == nil || errors.Is(err, io.EOF) {
		var found promises
		must.Get(binary.Decode(data, binary.BigEndian, &found))
		err = f.save(found) // the last process may not have synced it, and a full disk must find the room taken
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return f, nil
}

func (f *noticeFile) save(n promises) error {
	_, err := f.WriteAt(must.Get(binary.Append(nil, binary.BigEndian, &n)), 0)
	if err = errors.Join(err, f.Sync()); err != nil {
		return fmt.Errorf("save the anchor's notice: %w", err)
	}
	f.saved = n
	return nil
}

// bind saves a roll call before the node answers it, and does nothing with zero.
func (f *noticeFile) bind(roll chain.Hash) error {
	if roll.IsZero() || roll == f.saved.Roll {
		return nil
	}
	return f.save(promises{f.saved.Notice, roll})
}

// past returns the saved notice, or nil if it adds nothing to a log.
func (f *noticeFile) past(log *anchor.Log) *anchor.Notice {
	if log.CheckNotice(keys.Verifier{}, &f.saved.Notice) != nil {
		return nil
	}
	return new(f.saved.Notice)
}

// keepNotice saves a notice after the entries that it rests on, so that both can be handed back. The anchor repeats one that was not saved.
func (r *reader) keepNotice(ctx context.Context, n *anchor.Notice) (refusal error) {
	var needs uint64
	if err := r.loop.call(ctx, func(rep *replica.Replica) {
		log := rep.Anchor()
		if held := r.notice.past(log); log.Awaits(n.Block) && (held == nil || held.Block.Height < n.Block.Height) {
			if refusal = log.CheckNotice(keys.Verifier{}, n); refusal == nil {
				needs = log.LenFor(n.Block) // in a flood, the whole log may never be synced
			}
		}
	}); err != nil {
		return err
	}
	if needs == 0 || !r.awaitSaved(ctx, needs) {
		return refusal
	}
	return r.notice.save(promises{*n, r.notice.saved.Roll})
}
