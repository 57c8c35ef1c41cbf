package cli_test

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/slow"
)

func TestARemovalIsCheckedAgainstThoseWhoCanVote(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{100, 100, 100, 100}, Absent: 1})
	s, m := shell{t, t.TempDir(), net.Dir}, net.Manifest
	remove := func(node int) string {
		return fmt.Sprintf("remove %s --anchor %s --token %s", m.Nodes[node].Key, m.Anchor.API, m.Anchor.Token)
	}
	s.eventually("status", "stake 300 of 400")
	s.fails(remove(1), "only 200 of a stake of 300")
	s.fails(remove(1)+" --node "+net.URLs[0], "only 200 of a stake of 300")
	s.says(remove(3), "takes a stake of 100")
}
