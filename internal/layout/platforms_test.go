//go:build faults

package layout

import "testing"

// Compiling the standard library three times is too slow for the default suite.
func TestTheClientBuildsElsewhere(t *testing.T) {
	for system, processor := range map[string]string{"windows": "amd64", "darwin": "arm64", "js": "wasm"} {
		goTool(t, []string{"GOOS=" + system, "GOARCH=" + processor, "CGO_ENABLED=0"}, "build", module+"client")
	}
}

func TestTheProgramBuildsForClerksMachines(t *testing.T) {
	for system, processor := range map[string]string{"windows": "amd64", "darwin": "arm64"} {
		goTool(t, []string{"GOOS=" + system, "GOARCH=" + processor, "CGO_ENABLED=0"}, "build", "-o", t.TempDir(), module+"cmd/kestrel")
	}
}
