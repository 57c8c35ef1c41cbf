package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/slow"
)

// asOperator adds the anchor's URL and token to a command, for the cluster in dir.
func asOperator(dir, anchor string, args ...string) []string {
	return append(args, "--anchor", anchor, "--token", string(must.Get(os.ReadFile(filepath.Join(dir, "anchor", "token")))))
}

// proposeRules returns the ID that the command tells validators to approve.
func proposeRules(t *testing.T, dir, anchor string, args ...string) string {
	var out []byte
	devnettest.Eventually(t, "the anchor to hear enough validators for the proposal", func() bool {
		out, _ = kestrel(t, asOperator(dir, anchor, append([]string{"rules", "propose"}, args...)...)...).Output()
		return len(out) > 0
	})
	return regexp.MustCompile(`kestrel rules approve (\w+)`).FindStringSubmatch(string(out))[1]
}

// resizeSet waits until a set of the new size has made blocks final.
func resizeSet(t *testing.T, dir, anchor, node, seats string) {
	succeed(t, "rules", "approve", proposeRules(t, dir, anchor, "max_validators="+seats, "--notice=0s", "--drastic"), "--devnet", dir, "--drastic")
	devnettest.Eventually(t, "a set of "+seats, func() bool {
		return strconv.Itoa(call[struct{ Validators int }](node+"/v1/overview", nil).Validators) == seats
	})
	from := status(node).Height
	devnettest.Eventually(t, "its blocks to be final", func() bool { return status(node).FinalHeight > from })
}

func TestOperatorsChangeTheRulesOfARunningChain(t *testing.T) {
	slow.NeedsFaultsTag(t)
	cluster(t)
	net := devnettest.Start(t, time.Minute)
	anchor, node := net.Manifest.Anchor.API, net.URLs[0]
	shows := func(words string, args ...string) {
		t.Helper()
		devnettest.Eventually(t, words, func() bool {
			out, _ := kestrel(t, args...).Output()
			return strings.Contains(string(out), words)
		})
	}
	refuse(t, "block_interval is 2m0s", asOperator(net.Dir, anchor, "rules", "propose", "block_interval=2m", "--drastic")...)
	refuse(t, "pass --drastic", asOperator(net.Dir, anchor, "rules", "propose", "max_batch=1")...)
	refuse(t, "such as fee=2", asOperator(net.Dir, anchor, "rules", "propose", "fee")...)

	hasty := proposeRules(t, net.Dir, anchor, "fee=9", "--notice=1m")
	refuse(t, "pass --short-notice", "rules", "approve", hasty, "--home", net.Home(0))
	succeed(t, "rules", "approve", hasty, "--home", net.Home(0), "--short-notice")
	shows("approved by 1 validator, with 100 of a stake of 400", "rules", "--node", node)
	shows("fee=9; this validator has not approved", "status", "--home", net.Home(1))
	succeed(t, asOperator(net.Dir, anchor, "rules", "withdraw", hasty)...)
	refuse(t, "not the open proposal", "rules", "approve", hasty, "--home", net.Home(1), "--short-notice")

	succeed(t, "rules", "approve", proposeRules(t, net.Dir, anchor, "fee=2"), "--devnet", net.Dir)
	shows("Change 1 is enacted, and begins at", "rules", "show", "--home", net.Home(0))
	succeed(t, "rules", "approve", proposeRules(t, net.Dir, anchor, "block_interval=250ms", "--notice=0s"), "--devnet", net.Dir)
	shows("Change 2 has begun", "rules", "--node", node)
	resizeSet(t, net.Dir, anchor, node, "3")
	resizeSet(t, net.Dir, anchor, node, "4")
	if rules := call[api.Rules](anchor+"/v1/rules", nil).InForce; rules["fee"] != "1" || rules["block_interval"] != "250ms" || status(node).Fork != 0 {
		t.Errorf("the rules are %v, on fork %d", rules, status(node).Fork)
	}
}
