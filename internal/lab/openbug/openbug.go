// Package openbug marks the tests that show a bug which is not fixed yet. docs/known-issues.md lists each.
package openbug

import "testing"

// Expect takes the outcome of a case: an error that describes the wrong behaviour, or nil if the system did right.
// The test fails once the bug is gone, so that the mark and the README's line go with it.
func Expect(t testing.TB, wrong error) {
	t.Helper()
	if wrong == nil {
		t.Error("the bug no longer shows; make this an ordinary test, and take it out of docs/known-issues.md")
		return
	}
	t.Logf("fails as expected: %v", wrong)
}
