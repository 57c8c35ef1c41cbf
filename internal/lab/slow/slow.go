// Package slow marks the tests that go test -short leaves out.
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
