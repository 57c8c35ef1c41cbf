//go:build faults

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/internal/node/home"
)

// The keeper is a quorum by itself, prunes nothing and meets no fault, so its blocks are the truth.
const (
	keeper      = 0
	archivist   = 1
	faultsDrawn = 12
)

var retains = map[int]string{archivist: "'0B'", 2: "'64KiB'", 3: "'160KiB'"}

func TestHistoryIsWholeThroughMixedFaults(t *testing.T) {
	cluster(t)
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			net := devnettest.StartWith(t, devnettest.Setup{
				Epoch: 4 * time.Second, Stakes: []chain.Stake{1000, 100, 100, 100},
				Configure: func(c *home.Config) { c.Storage.SnapshotEvery = 4 },
			})
			var cancel context.CancelFunc
			net.Context, cancel = context.WithTimeout(t.Context(), 10*time.Minute)
			defer cancel()
			for node := archivist; node < len(net.URLs); node++ {
				prune(t, net, node)
			}

			asker := &historyAsker{net: net}
			asking, stop := context.WithCancel(net.Context)
			var clients, faults sync.WaitGroup
			clients.Go(func() { asker.pay(asking) })
			for node := archivist; node < len(net.URLs); node++ {
				clients.Go(func() { asker.ask(asking, node, rand.New(rand.NewPCG(seed, 100+uint64(node)))) })
				faults.Go(func() { harm(t, net, node, rand.New(rand.NewPCG(seed, uint64(node)))) })
			}
			resetTwice(t, net, rand.New(rand.NewPCG(seed, keeper)))
			faults.Wait()
			stop()
			clients.Wait()

			head := must.Get(net.Status(net.Context, keeper)).Height
			must.Pass(t, net.Await(net.Context, []int{0, 1, 2, 3}, func(s api.Status) bool { return s.Ready && s.FinalHeight >= head }))
			asker.judge(t, head)
			devnettest.Eventually(t, "a whole archive", func() bool { return asker.call(archivist, http.MethodGet, "/v1/status", nil).covers.FirstHeight == 1 })
		})
	}
}

// prune restarts a node to retain little, and the archivist with an archive.
func prune(t *testing.T, net *devnettest.Net, node int) {
	path := filepath.Join(testnet.NodeHome(net.Dir, node), home.ConfigFile)
	settings := strings.NewReplacer("retain = '2GiB'", "retain = "+retains[node], "keep = false", fmt.Sprintf("keep = %t", node == archivist))
	must.Pass(t, os.WriteFile(path, []byte(settings.Replace(string(must.Get(os.ReadFile(path))))), 0o600), net.Process(node).Stop(), net.Start(node))
}

func rest(random *rand.Rand, most time.Duration) {
	time.Sleep(time.Duration(random.Int64N(int64(most))))
}

func resetTwice(t *testing.T, net *devnettest.Net, random *rand.Rand) {
	for range 2 {
		rest(random, 30*time.Second)
		fork := must.Get(net.Status(net.Context, keeper)).Fork
		net.Hold()
		net.Register()
		net.AwaitFork(keeper, fork+1)
		rest(random, 3*time.Second)
		net.Release()
		must.Pass(t, net.Await(net.Context, []int{keeper}, func(s api.Status) bool { return s.FinalHeight+10 > s.Height }))
	}
}

// harm lets a node come back as far as it can in a few seconds, and then pauses, stops or kills it. It may lose its index or its data.
func harm(t *testing.T, net *devnettest.Net, node int, random *rand.Rand) {
	data := filepath.Join(testnet.NodeHome(net.Dir, node), home.DataDir)
	for range faultsDrawn {
		rest(random, 10*time.Second)
		var err error
		process := net.Process(node)
		switch fault := random.IntN(8); fault {
		case 0, 1:
			err = process.Pause()
			rest(random, 10*time.Second)
			err = errors.Join(err, process.Resume())
		default:
			if fault >= 6 {
				_ = process.Stop() // which ends a file of the index; a node that has only just started dies of the signal
			}
			process.Kill()
			if lost := map[int]string{2: data, 3: filepath.Join(data, "index")}[fault]; lost != "" {
				err = os.RemoveAll(lost)
			}
			rest(random, 8*time.Second)
			err = errors.Join(err, net.Start(node))
		}
		if err != nil {
			t.Error(err)
			return
		}
	}
}
