package server

import (
	"io"
	"maps"
	"sync"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/service"
	"harbor.example/kestrel/internal/base/intake"
)

// uploads joins the parts of pages that are too large for a proxy or a slow link to take at once.
type uploads struct {
	quota *intake.Quota
	mu    sync.Mutex
	// unfinished holds a reader's upload between two of its parts.
	unfinished map[chain.Key]*upload
}

type upload struct {
	// Reader is the present part, and metered reads from it.
	io.Reader
	metered *intake.Upload
	data    []byte
	touched time.Time
}

func newUploads() *uploads {
	return &uploads{quota: intake.NewQuota(4*remote.MaxPageBytes, "bytes of entries being handed back"), unfinished: map[chain.Key]*upload{}}
}

// read adds the part at an offset of a body of some size, which is 0 if there is only one part. The body is nil until it is whole.
func (u *uploads) read(client intake.Client, reader chain.Key, part io.Reader, at, size uint64) (body []byte, release func(), err error) {
	mine := u.swap(reader, nil)
	if mine == nil || at == 0 {
		mine.release()
		mine = new(upload)
		mine.metered = u.quota.Meter(client, mine)
	}
	if at != uint64(len(mine.data)) {
		mine.release()
		return nil, nil, api.Refuse(api.CodeBadRequest, "the anchor holds %d bytes of this page, not %d; send it again", len(mine.data), at)
	}
	mine.Reader = part
	data, err := readBody(mine.metered, remote.MaxPageBytes-int64(at))
	if err != nil {
		mine.release()
		return nil, nil, err
	}
	if mine.data == nil {
		mine.data = data
	} else {
		mine.data = append(mine.data, data...)
	}
	if uint64(len(mine.data)) >= size {
		return mine.data, mine.release, nil
	}
	mine.touched = time.Now()
	u.swap(reader, mine).release()
	return nil, nil, nil
}

// swap files an upload, or with nil files none. It returns the one that this leaves out.
func (u *uploads) swap(reader chain.Key, next *upload) *upload {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.dropDead()
	last := u.unfinished[reader]
	if delete(u.unfinished, reader); next == nil {
		return last
	}
	if len(u.unfinished) >= maxRequests {
		return next
	}
	u.unfinished[reader] = next
	return last
}

func (u *uploads) sweep() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.dropDead()
}

func (u *uploads) dropDead() {
	maps.DeleteFunc(u.unfinished, func(_ chain.Key, up *upload) bool {
		dead := up.metered.Evicted() || time.Since(up.touched) > service.OfferLife
		if dead {
			up.release()
		}
		return dead
	})
}

func (up *upload) release() {
	if up != nil {
		up.metered.Release()
	}
}
