package home

import (
	"os"
	"testing"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/tomlfile"
)

func TestAWitnessMustBeOnAnotherVolume(t *testing.T) {
	folder := must.Get(os.MkdirTemp("/dev/shm", "kestrel-test"))
	t.Cleanup(func() { os.RemoveAll(folder) })
	_, err := WitnessFolder(folder).Open("/dev/shm")
	expectError(t, err, "is on the same volume as /dev/shm")
	must.Get(WitnessFolder(folder).Open("/"))

	relative := []byte("version = 1\nwitness = 'local'")
	expectError(t, tomlfile.Parse("config", relative, new(DefaultConfig())), "want the full path")
	expectError(t, tomlfile.Parse("config", relative, new(DefaultAnchorConfig())), "want the full path")
}
