package node

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/server"
	"harbor.example/kestrel/internal/base/apikey"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/tomlfile"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/keys"
)

// forgetMachine leaves a server nothing outside its home.
func forgetMachine(server chain.Key) {
	memory := must.Get(disk.SharedMemory())
	for _, name := range must.Get(memory.List()) {
		if strings.Contains(name, server.String()) {
			must.Do(memory.Remove(name))
		}
	}
}

func (c *cluster) statusWithKey(i int, secret string) int {
	answer, err := http.Get("http://" + secret + "@" + c.homes[i].Config.API.Listen + "/v1/status")
	if err != nil {
		return 0
	}
	defer answer.Body.Close()
	return answer.StatusCode
}

func TestAnOldBackupOnANewMachineNeverBringsARevokedAPIKeyBack(t *testing.T) {
	for name, i := range map[string]int{"a validator": 0, "a follower": 4} {
		t.Run(name, func(t *testing.T) {
			c, log := newCluster(t, 4, 1), disk.NewMemory()
			h, list := c.homes[i], apikey.List{Version: 1}
			t.Cleanup(func() { forgetMachine(h.Key.Public()) })
			startAnchor := func() (stop func()) {
				listener := must.Get(net.Listen("tcp", c.plan.Anchor.Listen))
				return c.background(func(ctx context.Context) error {
					return server.Serve(ctx, listener, server.Config{
						Genesis: c.plan.Genesis, Key: c.plan.AnchorKey, Token: c.plan.Token, Dir: log, Alone: true, Log: slog.New(slog.DiscardHandler),
					})
				})
			}
			save := func(list apikey.List) {
				must.Do(os.WriteFile(h.Path(home.APIKeysFile), must.Get(tomlfile.Marshal("", &list)), 0o600))
			}
			kept, revoked := list.Add(apikey.Key{Name: "bank", Share: 1}), list.Add(apikey.Key{Name: "shop", Share: 1})
			backup := apikey.List{Version: 1, Keys: append([]apikey.Key{}, list.Keys...)}
			list.Remove("shop")
			save(list)
			stopAnchor, stop := startAnchor(), c.start(i)
			for other := 1; other < 4; other++ {
				c.start(other)
			}
			reader := remote.NewClient("http://"+c.plan.Anchor.Listen, chain.Key{})
			defer reader.Close()
			await(c, i, "/v1/status", func(api.Status) bool {
				whole := anchor.NewLog(c.plan.Genesis)
				must.Get(whole.Extend(keys.Verifier{}, must.Get(reader.AllEntries(t.Context()))))
				return len(whole.RevokedAPIKeys(h.Key.Public())) == 1
			})
			stop()
			stopAnchor()

			forgetMachine(h.Key.Public())
			must.Pass(t, os.RemoveAll(h.Path(home.DataDir)), os.RemoveAll(h.Path("revoked-keys")))
			save(backup)
			startAndAwait := func(secret string) (stop func()) {
				stop = c.start(i)
				await(c, i, "/v1/status", func(api.Status) bool {
					if c.statusWithKey(i, revoked) == http.StatusOK {
						t.Error("the revoked key works")
					}
					return c.statusWithKey(i, secret) == http.StatusOK
				})
				return stop
			}
			startAndAwait(h.OwnAPIKey())()
			stopAnchor = startAnchor()
			stop = startAndAwait(kept)
			await(c, i, "/v1/status", func(api.Status) bool { return len(must.Get(home.ReadAPIKeys(h.Dir)).Marks()) == 1 })
			stop()

			// The machine now knows, so a mere restart needs no anchor.
			stopAnchor()
			startAndAwait(kept)
			if status := c.statusWithKey(i, revoked); status != http.StatusUnauthorized {
				t.Errorf("the revoked key gets %d", status)
			}
		})
	}
}
