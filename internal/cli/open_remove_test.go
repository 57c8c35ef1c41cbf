package cli_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/openbug"
)

// One of four validators is down, and the operator removes another.
func TestOpenARemovalWithoutANodeCanLeaveNoQuorum(t *testing.T) {
	t.Parallel()
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{100, 100, 100, 100}, Absent: 1})
	s, m := shell{t, t.TempDir(), net.Dir}, net.Manifest
	s.eventually("status", "stake 300 of 400")

	var wrong error
	out, notes, err := s.run("remove", m.Nodes[1].Key.String(), "--anchor", m.Anchor.API, "--token", m.Anchor.Token)
	if strings.Contains(out, "takes a stake of 100") {
		wrong = errors.New("it removed the key for good, though only 200 of the remaining stake of 300 can vote")
	} else {
		t.Logf("%v\n%s%s", err, out, notes)
	}
	openbug.Expect(t, wrong)
}
