package intake

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/internal/base/wait"
)

// rereadEvery is a poll, since notices of changes miss the links that orchestrators swap, and network disks.
const rereadEvery = time.Second

// A reading is what some files held, or why they could not be read.
type reading struct {
	contents [][]byte
	err      error
}

func read(paths []string) (r reading) {
	for _, path := range paths {
		content, err := os.ReadFile(path)
		r.contents, r.err = append(r.contents, content), errors.Join(r.err, err)
	}
	return r
}

// A rereading is the value that some files last gave. It touches no disk, so a disk that hangs holds up no call.
type rereading[T any] struct {
	atomic.Pointer[T]
	refusal atomic.Pointer[error]
}

// refused says why the files as they are now have not replaced the value.
func (r *rereading[T]) refused() error { return *r.refusal.Load() }

// reread parses some files now, and whenever they change until ctx ends. Parse is given the value in force, or nil at
// first, and that stays for as long as it refuses the change.
func reread[T any](ctx context.Context, log *slog.Logger, parse func(files reading, inForce *T) (*T, error), paths ...string) (*rereading[T], error) {
	value, last := new(rereading[T]), read(paths)
	first, err := parse(last, nil)
	if err != nil {
		return nil, err
	}
	value.Store(first)
	value.refusal.Store(new(error))
	go func() {
		for wait.For(ctx, rereadEvery) == nil {
			now := read(paths)
			changed := !slices.EqualFunc(now.contents, last.contents, bytes.Equal)
			if !changed && value.refused() == nil {
				continue
			}
			next, err := parse(now, value.Load())
			last = now
			if err == nil {
				value.Store(next)
				log.Info("reread changed files", "files", paths)
			} else if changed {
				log.Warn("changed files can't be used, so their last contents stay in force", "files", paths, "error", err)
			}
			value.refusal.Store(&err)
		}
	}()
	return value, nil
}

// RefusedFiles says why the door goes by earlier contents of its keys or its certificate. A new start might fail on them.
func (d Door) RefusedFiles() (err error) {
	if d.Gate.gate != nil {
		err = d.Gate.keys.refused()
	}
	if secure, ok := d.Secure.(tlsListener); ok {
		err = errors.Join(err, secure.current.refused())
	}
	return err
}
