package home

import (
	"os"
	"path/filepath"
	"testing"

	"harbor.example/kestrel/chain"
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

func TestAMemberNeedsNoWitnessVolume(t *testing.T) {
	a := &Anchor{Home: Home{Dir: t.TempDir(), Genesis: &chain.Genesis{}}}
	lost := a.Path("bare-mount-point")
	must.Pass(t, os.MkdirAll(a.Path(DataDir), 0o700))
	must.Pass(t, os.WriteFile(filepath.Join(a.Path(DataDir), "witness-folder"), []byte(lost), 0o600))
	for _, a.Config.Witness = range []WitnessFolder{WitnessFolder(lost), ""} {
		_, err := a.Member()
		must.Pass(t, err)
	}
}
