package logqueue

import (
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

type stalled struct {
	strings.Builder
	resumed chan struct{}
}

func (s *stalled) Write(line []byte) (int, error) {
	<-s.resumed
	return s.Builder.Write(line)
}

func TestAStalledReaderHoldsUpNothingAndLearnsWhatItMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lines = 50_000
		out, began := &stalled{resumed: make(chan struct{})}, time.Now()
		q := New(out, func(w io.Writer) *slog.Logger { return slog.New(slog.NewTextHandler(w, nil)) })
		for i := range lines {
			q.newLogger(q).Info("line", "number", i)
			synctest.Wait()
		}
		if q.Flush(); time.Since(began) != flushPatience {
			t.Fatalf("logging and flushing took %s", time.Since(began))
		}
		close(out.resumed)
		q.Flush()
		q.newLogger(q).Info("last")
		q.Flush()
		got := strings.Split(strings.TrimSpace(out.String()), "\n")
		kept := len(got) - 2
		if out.Len() > 2*maxBytes || !strings.HasSuffix(got[kept-1], fmt.Sprint("number=", kept-1)) ||
			!strings.HasSuffix(got[kept], fmt.Sprint("lines=", lines-kept)) || !strings.HasSuffix(got[kept+1], "last") {
			t.Errorf("%d lines were kept, and it ends with %q", kept, got[kept-1:])
		}
	})
}
