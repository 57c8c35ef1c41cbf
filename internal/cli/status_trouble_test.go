package cli_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/lab/testnet"
)

func metricsOf(node string) string {
	answer, err := http.Get(node + "/metrics")
	must.Do(err)
	defer answer.Body.Close()
	return string(must.Get(io.ReadAll(answer.Body)))
}

func (s shell) awaitMetric(node, sample string) {
	s.t.Helper()
	devnettest.Eventually(s.t, sample, func() bool { return strings.Contains(metricsOf(node), sample+"\n") })
}

func TestADeadValidatorIsNamedAndHoldsUpNoRollingRestart(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: testnet.Stakes(7, false)})
	s, dead := shell{t, t.TempDir(), net.Dir}, fmt.Sprintf("%.12s", net.Manifest.Nodes[6].Key)
	s.eventually("status", "All is well")
	net.Process(6).Kill()
	s.eventually("status", "This node is well, but")
	s.says("status --check", "Validator "+dead+", with a stake of 100, is not voting")
	s.fails("status --check-all", dead)
	s.awaitMetric(net.URLs[0], `kestrel_concern{about="`+dead+`",code="validator_absent"} 1`)
	must.Pass(t, net.Start(6))
	s.eventually("status --check-all", "All is well")
}

func TestOnlyAValidatorThatLostItsSeatAgainstItsWillWarns(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{1000, 100, 90, 80, 70}})
	s, m := shell{t, t.TempDir(), net.Dir}, net.Manifest
	status := func(node int) string { return "status --check --home " + m.Nodes[node].Home }
	register := func(node, stake int) string {
		return fmt.Sprintf("register --fragile --home %s --stake %d --token %s", m.Nodes[node].Home, stake, m.Anchor.Token)
	}
	remove := func(node int) {
		s.says(fmt.Sprintf("remove %s --fragile --anchor %s --token %s", m.Nodes[node].Key, m.Anchor.API, m.Anchor.Token))
	}
	s.eventually(status(4), "All is well")
	net.ChangeRules(chain.Settings{"max_validators": "4"})
	s.eventually(status(4), "has no seat")
	s.says(register(4, 85), fmt.Sprintf("This takes the seat of %.12s", m.Nodes[3].Key))
	s.eventually(status(3), "has no seat")
	net.Process(3).Kill()
	must.Pass(t, net.Start(3))
	s.eventually(status(3), "has no seat")
	s.awaitMetric(net.URLs[3], `kestrel_warning{code="unseated"} 1`)
	s.says("status --acknowledge --home "+m.Nodes[3].Home, "no seat")
	s.eventually(status(3), "All is well")

	// The leaver's seat goes to the next in line, whose acknowledgement must not cover a second loss.
	s.says(register(2, 0))
	s.eventually(status(2), "free to stop")
	s.awaitMetric(net.URLs[2], fmt.Sprintf(`kestrel_needed{own_key="%s"} 0`, m.Nodes[2].Key))
	s.eventually(status(3), "voting with stake 80")
	s.says(register(2, 70), "too small for a seat")
	s.says(register(2, 90))
	s.eventually(status(3), "has no seat")

	s.says(register(2, 0))
	remove(2)
	remove(1)
	s.eventually(status(1), "has removed this node's key")
	s.awaitMetric(net.URLs[1], `kestrel_warning{code="removed"} 1`)
	s.eventually(status(2), "All is well")
	s.says("status --acknowledge --home "+m.Nodes[1].Home, "removed")
	s.eventually(status(1), "All is well")
}

func TestAValidatorThatSignedTwiceWhileItsNodeWasDownIsTold(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{100, 1}, Absent: 1})
	s, culprit := shell{t, t.TempDir(), net.Dir}, net.Manifest.Nodes[1]
	net.SignTwice(1, func() bool { out, _, _ := s.run("status"); return strings.Contains(out, "signed twice") })
	must.Pass(t, net.Start(1))
	s.eventually("status --home "+culprit.Home, "This node's own key has signed twice")
	s.awaitMetric(culprit.API, `kestrel_warning{code="double_signing"} 1`)
	s.eventually("status --home "+culprit.Home, "That is for good")
	s.awaitMetric(culprit.API, `kestrel_warning{code="suspended"} 1`)
	s.awaitMetric(net.URLs[0], `kestrel_suspended_validators 1`)
}
