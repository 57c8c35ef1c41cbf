package jobs_test

import (
	"errors"
	"io"
	"slices"
	"testing"

	"harbor.example/kestrel/internal/replica/jobs"
	"harbor.example/kestrel/internal/replica/jobs/jobstest"
)

func TestNothingIsActedOnAfterTheFirstFailure(t *testing.T) {
	q := jobstest.New()
	var finished []int
	for i, err := range []error{nil, io.ErrShortWrite, nil, io.EOF} {
		q.Run(jobs.Durable, "save", func() error { return err }, func() { finished = append(finished, i) })
	}
	q.Drain()
	if !slices.Equal(finished, []int{0}) || !errors.Is(q.Err(), io.ErrShortWrite) {
		t.Errorf("jobs %v finished, and the node stops for %v", finished, q.Err())
	}
}
