package archive

import (
	"context"
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/payments/archive/places"
)

type bodySource interface {
	Body(ctx context.Context, batch *chain.BatchHeader) ([]byte, error)
}

// A spool holds the bodies of a stretch that is too long for memory, so that the tables are never locked while a source is awaited.
type spool struct {
	dir  disk.Dir
	name string
	file disk.File
	// bounds are where each starts and ends, by seq.
	bounds map[uint64][2]int64
}

// newSpool names its file as a run that the contents lack, which the next Open deletes.
func (w *Writer) newSpool() (s *spool, err error) {
	s = &spool{dir: w.cfg.Dir, name: places.Run{Number: w.lastRun.Add(1)}.Name(), bounds: map[uint64][2]int64{}}
	s.file, err = s.dir.Open(s.name)
	return s, err
}

func (s *spool) close() error { return errors.Join(s.file.Close(), s.dir.Remove(s.name)) }

func (w *Writer) fillSpool(ctx context.Context, s *spool, source Source, batches []batchRow) error {
	for end := int64(0); len(batches) > 0; {
		bodies, err := w.fetch(ctx, source, batches)
		if err != nil {
			return SourceError{err}
		}
		for i := range bodies {
			content := (&chain.Batch{Body: bodies[i].entries, Attached: bodies[i].attached}).Content()
			if _, err := s.file.WriteAt(content, end); err != nil {
				return err
			}
			s.bounds[batches[i].Header.Seq] = [2]int64{end, end + int64(len(content))}
			end += int64(len(content))
		}
		batches = batches[len(bodies):]
	}
	return nil
}

func (s *spool) Body(_ context.Context, batch *chain.BatchHeader) ([]byte, error) {
	at := s.bounds[batch.Seq]
	body := make([]byte, at[1]-at[0])
	_, err := s.file.ReadAt(body, at[0])
	return body, err
}
