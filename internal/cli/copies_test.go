package cli

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/node/home"
)

// expectNoCopies spares a test that is not parallel the wait for copies that no validator will make.
func expectNoCopies(t *testing.T) {
	was := copyPatience
	copyPatience = 200 * time.Millisecond
	t.Cleanup(func() { copyPatience = was })
}

func TestARegistrationIsSafeOnlyOnceItIsCopied(t *testing.T) {
	ours := chain.Registration{Stake: 1}
	for _, c := range []struct {
		second     remote.Record
		patience   time.Duration
		safe, lost bool
	}{
		{remote.Record{Registration: ours, Copied: true}, time.Minute, true, false},
		{remote.Record{Registration: ours}, 100 * time.Millisecond, false, false},
		{remote.Record{Copied: true}, time.Minute, false, true},
	} {
		var asked atomic.Bool
		anchor := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasPrefix(r.URL.Path, "/v1/keys/") {
				_ = json.NewEncoder(w).Encode(remote.KeyRecord{})
				return
			}
			_ = json.NewEncoder(w).Encode(map[bool]remote.Record{false: {Registration: ours}, true: c.second}[asked.Swap(true)])
		}))
		t.Cleanup(anchor.Close)
		safe, err := awaitCopies(t.Context(), remote.NewClient(anchor.URL, chain.Key{}), c.patience, 0, ours)
		if safe != c.safe || (err != nil) != c.lost {
			t.Errorf("%+v: got %v, %v", c, safe, err)
		}
	}
}

func TestTheOperatorsCommandsPassAProxyWithAPassword(t *testing.T) {
	h, token := joiner(t)
	anchor := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(h.Config.Anchor.URL)))
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, password, _ := r.BasicAuth(); password != "secret" {
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		anchor.ServeHTTP(w, r)
	}))
	defer proxy.Close()
	flags := operatorFlags{Key: h.Key.Public(), operatorAccess: operatorAccess{strings.Replace(proxy.URL, "//", "//op:secret@", 1), token}}
	must.Pass(t, unlessPosted((&admitCommand{flags, 1}).Run(t.Context())))
	if err := unlessPosted((&removeCommand{operatorFlags: flags}).Run(t.Context())); err == nil || !strings.Contains(err.Error(), "never had stake") {
		t.Errorf("removing an unknown key gave %v", err)
	}
	must.Pass(t, unlessPosted((&removeCommand{operatorFlags: flags, Unstaked: true}).Run(t.Context())))
	if flags.Token = "wrong"; unlessPosted((&admitCommand{flags, 1}).Run(t.Context())) == nil {
		t.Error("the proxy's password stood in for the token")
	}
}

// unlessPosted drops the error of a command that has done all that it can with no validators.
func unlessPosted(err error) error {
	if errors.Is(err, errNotCopied) {
		return nil
	}
	return err
}

func TestRegisterAndRemoveFailUntilTheirEntryIsCopiedAndPostItOnce(t *testing.T) {
	h, token := joiner(t)
	client := remote.NewClient(h.Config.Anchor.URL, chain.Key{})
	defer client.Close()
	h.Config.Peers.Advertise = "b.example:1"
	must.Pass(t, home.WriteConfig(h.Dir, &h.Config))
	register := &registerCommand{Home: h.Dir, Stake: 5, Token: token, Unready: true}
	remove := &removeCommand{operatorFlags: operatorFlags{h.Key.Public(), operatorAccess{Anchor: h.Config.Anchor.URL, Token: token}}}
	for i, run := range []func(context.Context) error{register.Run, remove.Run} {
		for _, fragile := range []bool{false, false, true} {
			register.Fragile, remove.Fragile = fragile, fragile
			err := run(t.Context())
			if posted := must.Get(client.Status(t.Context())).Registrations.Posted; !errors.Is(err, errNotCopied) || posted != uint64(i+1) {
				t.Errorf("command %d gave %v, and %d registrations are posted", i, err, posted)
			}
		}
	}
}

func TestAFragileRegistrationExits3UntilItIsSafe(t *testing.T) {
	h, token := joiner(t)
	h.Config.Peers.Advertise = "b.example:1"
	must.Pass(t, home.WriteConfig(h.Dir, &h.Config))
	for i, given := range []string{"wrong", token} {
		if code := Main([]string{"register", "--home", h.Dir, "--stake", "5", "--token", given, "--unready", "--fragile"}); code != []int{1, 3}[i] {
			t.Errorf("call %d exited with %d", i, code)
		}
	}
}
