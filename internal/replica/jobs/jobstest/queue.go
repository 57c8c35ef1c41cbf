// Package jobstest holds a machine's jobs until a test runs them.
package jobstest

import "harbor.example/kestrel/internal/replica/jobs"

// A Queue has the jobs of all lanes, in the order in which they were started.
type Queue struct {
	*jobs.Runner
	waiting []jobs.Job
}

// New returns an empty queue.
func New() *Queue {
	q := &Queue{}
	q.Runner = jobs.New(func(_ jobs.Lane, job jobs.Job) { q.waiting = append(q.waiting, job) })
	return q
}

// Len returns how many jobs wait.
func (q *Queue) Len() int { return len(q.waiting) }

// Next runs the oldest job to its end.
func (q *Queue) Next() {
	job := q.waiting[0]
	q.waiting = q.waiting[1:]
	job()()
}

// Drain runs jobs until none is left.
func (q *Queue) Drain() {
	for q.Len() > 0 {
		q.Next()
	}
}
