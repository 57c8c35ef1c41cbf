package record

import "harbor.example/audit/spec"

// MemberFault is an outage of one of the anchor's members, while all the others were ready. Node is the member's number.
type MemberFault struct {
	Fault
	Led bool
}

// Reading is the end of the anchor's log, as one member served it.
type Reading struct {
	Member int
	At     Time
	Len    int
	Link   spec.Hash
}

// Absence is a time for which a member's /readyz failed.
type Absence struct {
	Member int
	Span
}
