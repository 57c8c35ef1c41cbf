// Package devnet owns a cluster on this machine: each member of the anchor and
// each node as its own process.
package devnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"github.com/gofrs/flock"

	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/internal/node/home"
)

// ManifestFile exists in a devnet's folder from when every node is ready until the devnet stops.
const ManifestFile = "devnet.json"

// Config describes a devnet. One that is resumed ignores Rules, Standby, Anchors and Signers.
type Config struct {
	Dir     string
	Binary  string
	Rules   testnet.Rules
	Standby int
	Anchors int
	Signers bool
	Out     io.Writer
}

// Read loads the manifest of the devnet that is running in dir.
func Read(dir string) (*testnet.Manifest, error) {
	return testnet.ReadManifest(filepath.Join(dir, ManifestFile))
}

// Run makes or resumes the devnet in config.Dir, and keeps it until ctx ends.
func Run(ctx context.Context, config Config) (err error) {
	if config.Dir, err = filepath.Abs(config.Dir); err != nil {
		return err
	}
	if err := disk.MakeFolder(config.Dir, 0o755); err != nil {
		return err
	}
	lock := flock.New(filepath.Join(config.Dir, "devnet.lock"))
	if held, err := lock.TryLock(); err != nil {
		return err
	} else if !held {
		return fmt.Errorf("another devnet is running in %s", config.Dir)
	}
	defer lock.Close()
	readyPath := filepath.Join(config.Dir, ManifestFile)
	if err := os.RemoveAll(readyPath); err != nil {
		return err
	}
	manifest, err := open(config)
	if err != nil {
		return err
	}

	cluster := &Cluster{Manifest: manifest, Dir: config.Dir, Binary: config.Binary}
	var watchers sync.WaitGroup
	defer watchers.Wait()
	defer func() {
		if err := cluster.Stop(); err != nil {
			fmt.Fprintln(config.Out, err)
		}
	}()
	nodes := make([]int, len(manifest.Nodes))
	for i := range nodes {
		nodes[i] = i
	}
	if err := cluster.Boot(ctx, nodes); errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	cluster.describe(config.Out)
	if err := manifest.Write(readyPath); err != nil {
		return err
	}
	defer os.Remove(readyPath)
	fmt.Fprintf(config.Out, "Ready. Addresses and the anchor's token are in %s. Ctrl-C stops all.\n", readyPath)

	for _, i := range cluster.all() {
		watchers.Go(func() {
			p := cluster.Process(i)
			<-p.Done()
			if err := p.Failure(); err != nil {
				fmt.Fprintf(config.Out, "%s is down and stays down: %v\n", Name(i), err)
			}
		})
	}
	<-ctx.Done()
	return nil
}

// open returns the cluster in the folder, which it makes first if there is none.
func open(config Config) (*testnet.Manifest, error) {
	path := filepath.Join(config.Dir, testnet.ManifestFile)
	manifest, err := testnet.ReadManifest(path)
	if err == nil {
		fmt.Fprintf(config.Out, "Resuming the chain in %s with the settings that it was made with.\n", config.Dir)
		return manifest, manifest.Reserve()
	}
	if !errors.Is(err, os.ErrNotExist) {
		return manifest, err
	}
	count := len(config.Rules.Stakes) + config.Standby
	if err := config.Rules.Check(count); err != nil {
		return nil, err
	}
	if err := CheckMembers(config.Anchors); err != nil {
		return nil, err
	}
	anchor, places, err := testnet.OnFreePorts(count)
	if err == nil && config.Signers {
		err = testnet.GiveSigners(places)
	}
	if err != nil {
		return nil, err
	}
	plan, err := testnet.NewPlan(config.Rules, anchor, places)
	if err != nil {
		return nil, err
	}
	if plan.MoreAnchors, err = testnet.FreePorts(config.Anchors - 1); err != nil {
		return nil, err
	}
	fmt.Fprintf(config.Out, "Making a chain with %d wallets in %s.\n", plan.Wallets, config.Dir)
	plan.Progress = config.Out
	if err := plan.WriteAll(config.Dir, home.DefaultConfig()); err != nil {
		return nil, err
	}
	manifest = plan.Manifest(config.Dir)
	return manifest, manifest.Write(path)
}

// describe fills in and prints what this run knows: the folder may have moved, and the processes are new.
func (c *Cluster) describe(out io.Writer) {
	for i, member := range c.Members() {
		anchor := &c.Manifest.Anchors[i]
		anchor.Home, anchor.PID = c.Home(member), c.Process(member).PID()
		fmt.Fprintf(out, "%-8s %s\n", Name(member), anchor.API)
	}
	c.Manifest.Anchor = c.Manifest.Anchors[0]
	for i := range c.Manifest.Nodes {
		node := &c.Manifest.Nodes[i]
		node.Home, node.PID = testnet.NodeHome(c.Dir, i), c.Process(i).PID()
		if node.Signer != "" {
			node.SignerPID = c.Process(Signer(i)).PID()
		}
		fmt.Fprintf(out, "%-8s %s  key %.8s  genesis stake %d\n", Name(i), node.API, node.Key, node.Stake)
	}
}
