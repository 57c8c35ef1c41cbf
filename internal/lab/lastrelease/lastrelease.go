// Package lastrelease builds the program that a chain must be able to upgrade from.
package lastrelease

import (
	"os/exec"
	"path/filepath"
	"testing"
)

// Commit is that of the last release.
const Commit = "1d6938b0"

// BeforeTransactions is that of the last release whose wallets kept books, and paid by plain payments.
const BeforeTransactions = "3a79a525"

// Build returns the path of that release's kestrel. It skips the test in a copy of the source that has no history.
func Build(t *testing.T) string {
	t.Helper()
	return BuildAt(t, Commit)
}

// Formats has the commit of each release whose wallets must migrate, from format 1 on.
var Formats = []string{"a82e196", "d42cbc8", "bc27dc4", "10d83d2", "babb51e", BeforeTransactions}

// BuildAt is Build for any of those.
func BuildAt(t *testing.T, commit string) string {
	t.Helper()
	if exec.CommandContext(t.Context(), "git", "cat-file", "-e", commit).Run() != nil {
		t.Skip("this copy of the source has no history to build the last release from")
	}
	dir := t.TempDir()
	// With -trimpath, builds in different folders share the cache.
	const script = `git -C "$(git rev-parse --show-toplevel)" archive "$1" | tar -x -C "$2" && go build -C "$2" -trimpath -o kestrel ./cmd/kestrel`
	if output, err := exec.CommandContext(t.Context(), "sh", "-c", script, "sh", commit, dir).CombinedOutput(); err != nil {
		t.Fatalf("building %s: %v\n%s", commit, err, output)
	}
	return filepath.Join(dir, "kestrel")
}
