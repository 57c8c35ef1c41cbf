//go:build faults

package main

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// TestFaultScenarios plays every shipped scenario that no other test does, but for the benchmarks.
func TestFaultScenarios(t *testing.T) {
	cluster(t)
	paths, _ := filepath.Glob("../../scenarios/*.toml")
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".toml")
		if slices.Contains([]string{"demo", "brief", "query-storm"}, name) || strings.HasPrefix(name, "bench-") || slices.Contains(smallScenarios, name) {
			continue
		}
		t.Run(name, func(t *testing.T) {
			// These two load 30,000 payments a second, which leaves no cores to share.
			if name != "fallback" && name != "deep-restart" {
				t.Parallel()
			}
			playShipped(t, name)
		})
	}
}
