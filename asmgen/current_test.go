package asmgen

import (
	"bytes"
	"os"
	"os/exec"
	"testing"
)

func TestTheAssemblyIsCurrent(t *testing.T) {
	for generator, file := range map[string]string{
		"./ed25519": "../keys/internal/lanes/kernels_amd64.s",
		"./sha256":  "../internal/base/manyhash/lanes_amd64.s",
	} {
		command := exec.CommandContext(t.Context(), "go", "run", generator)
		command.Stderr = t.Output()
		generated, err := command.Output()
		if err != nil {
			t.Fatalf("%s: %v", generator, err)
		}
		if kept, err := os.ReadFile(file); err != nil || !bytes.Equal(kept, generated) {
			t.Errorf("%s is not what %s prints (%v); run go generate in its folder", file, generator, err)
		}
	}
}
