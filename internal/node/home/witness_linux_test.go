package home

import (
	"os"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/base/disk"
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

func TestAMemberLeavesNoWitnessBehind(t *testing.T) {
	volume := must.Get(os.MkdirTemp("/dev/shm", "kestrel-test"))
	t.Cleanup(func() { os.RemoveAll(volume) })
	a := &Anchor{Home: Home{Dir: t.TempDir(), Genesis: &chain.Genesis{Name: volume}}}
	if _, err := WitnessFolder(volume).Open(a.Dir); err != nil {
		t.Skip("the temporary folder is in /dev/shm too")
	}
	name := group.WitnessName(a.Genesis.ChainID(), group.DefaultName)
	var left disk.Dir
	for _, place := range []string{"", volume + "/one", volume + "/two", "", volume + "/one"} {
		a.Config.Witness = WitnessFolder(place)
		member := must.Get(a.Member())
		if left != nil && slices.Contains(must.Get(left.List()), name) {
			t.Errorf("the move to %q left a witness", place)
		}
		left = member.Memory
		must.Pass(t, must.Get(left.Open(name)).Close())
	}
}
