package launch

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/keys"
)

func TestTheAnchorIsAGroupOfThreeUnlessToldOtherwise(t *testing.T) {
	abc := []string{"http://a:1", "http://b:1", "http://c:1"}
	for _, c := range []struct {
		plan AnchorPlan
		want string
	}{
		{AnchorPlan{}, "127.0.0.1:7100 http://127.0.0.1:7100,http://127.0.0.1:7110,http://127.0.0.1:7120 [true false false]"},
		{AnchorPlan{Listen: "0.0.0.0:80", Advertise: "http://a:80"}, "0.0.0.0:80 http://a:80,http://a:90,http://a:100 [true false false]"},
		{AnchorPlan{URLs: abc}, "a:1 http://a:1,http://b:1,http://c:1 [true true true]"},
		{AnchorPlan{URLs: abc, Listen: ":1", Advertise: "https://all"}, ":1 https://all [true true true]"},
		{AnchorPlan{Count: 1}, "127.0.0.1:7100 http://127.0.0.1:7100 [true]"},
	} {
		config, address, err := c.plan.Settle()
		_, roster := config.Seat()
		var votes []bool
		for _, seat := range roster.Seats {
			votes = append(votes, seat.Votes)
		}
		if got := fmt.Sprint(config.Listen, " ", address, " ", votes); err != nil || got != c.want {
			t.Errorf("%+v gives %s, %v", c.plan, got, err)
		}
	}
	for cause, plan := range map[string]AnchorPlan{
		"--member names 3": {URLs: abc, Count: 5},
		"different names":  {URLs: []string{"http://a:1", "http://a:1"}},
		"no proxy":         {URLs: []string{"http://a:1", "https://b"}},
		"at most":          {Count: 10},
		"want HOST:PORT":   {Listen: "7100"},
	} {
		_, _, err := plan.Settle()
		expectError(t, err, cause)
	}
}

func TestJoiningMakesTheOtherMembersHomes(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "anchor")
	config, url, err := AnchorPlan{Listen: "0.0.0.0:1", URLs: []string{"http://a.example:1", "http://b.example:2"}}.Settle()
	must.Pass(t, err)
	must.Pass(t, Apply(dir, &Application{Chain: name, Role: Anchor, Address: url}, &config, func(key *keys.Private) error {
		return home.CreateAnchor(dir, key, config, nil, "a token that is long enough")
	}))
	// The second bundle corrects the first.
	for _, balances := range []string{clean, clean + address(3) + ",1"} {
		bundle := must.Get(assemble(t, name, balances, append(applications(t)[1:], filepath.Join(dir, ApplicationFile))...))
		must.Get(bundle.Join(dir))
		others := must.Get(MakeMembers(dir))
		second := must.Get(home.LoadAnchor(others[0].Dir))
		if own, roster := second.Config.Seat(); len(others) != 1 || own != "anchor-2" || len(roster.Seats) != 2 ||
			second.Config.Listen != "0.0.0.0:2" || second.Genesis.ChainID() != bundle.Genesis.ChainID() {
			t.Errorf("the second member's home is %+v", second)
		}
	}
}

func TestALaunchWithACertificateServesTLSAtEveryMember(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "anchor")
	plan := AnchorPlan{URLs: []string{"http://a.example:7100", "http://b.example:7110"}, Certificate: "tls/chain.pem", CertificateKey: "/etc/key.pem", TLSPort: 7443}
	config, url, err := plan.Settle()
	if must.Pass(t, err); url != "https://a.example:7443,https://b.example:7453" {
		t.Errorf("it publishes %s", url)
	}
	must.Pass(t, Apply(dir, &Application{Chain: name, Role: Anchor, Address: url}, &config, func(key *keys.Private) error {
		return home.CreateAnchor(dir, key, config, nil, "a token that is long enough")
	}))
	must.Pass(t, os.Mkdir(filepath.Join(dir, "tls"), 0o700), os.WriteFile(filepath.Join(dir, plan.Certificate), []byte("a's"), 0o600))
	must.Get(must.Get(assemble(t, name, clean, append(applications(t)[1:], filepath.Join(dir, ApplicationFile))...)).Join(dir))
	restored := filepath.Join(t.TempDir(), "restored")
	must.Pass(t, must.Get(home.LoadAnchor(dir)).CreateMember(restored, config.Listen, &home.GroupConfig{Name: "anchor-1"}))
	for made, want := range map[string]string{must.Get(MakeMembers(dir))[0].Dir: "b.example:7453 ", restored: "a.example:7443 a's"} {
		h := must.Get(home.LoadAnchor(made))
		if h.Config.TLS == nil {
			t.Fatalf("%s serves no TLS", made)
		}
		if certificate, _ := os.ReadFile(h.Path(h.Config.TLS.Certificate)); h.Config.TLS.Listen+" "+string(certificate) != want {
			t.Errorf("got %+v with the certificate %q, want %q", h.Config.TLS, certificate, want)
		}
	}
}
