// Package slow marks the tests that go test leaves out with -short, or without the faults tag.
package slow

import "testing"

// Test marks a test that takes about a second or more. The race detector's pass uses -short to leave out
// the real clusters, and still runs these.
func Test(t *testing.T) {
	t.Helper()
	if testing.Short() && !detectsRaces {
		t.Skip("it is slow")
	}
}

// NeedsFaultsTag marks a test that takes over about ten seconds, or five of CPU, so that the rest are quick on two cores.
// The race detector's pass still runs it.
func NeedsFaultsTag(t *testing.T) {
	t.Helper()
	if !HasFaultsTag && !detectsRaces {
		t.Skip("it is slow; pass -tags faults")
	}
}
