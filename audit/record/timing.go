package record

import "harbor.example/audit/spec"

// Span is a stretch of the run.
type Span struct{ From, To Time }

// Holds says whether a moment is in the span.
func (s Span) Holds(t Time) bool { return t >= s.From && t <= s.To }

// Timing is one client's wait, from a payment's first post at Node until some node called it final.
type Timing struct {
	Call
	ID spec.Hash
}
