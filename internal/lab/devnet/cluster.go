package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/lab/load"
	"harbor.example/kestrel/internal/lab/process"
	"harbor.example/kestrel/internal/lab/testnet"
)

// Anchor stands for the anchor wherever a Cluster takes a node's index.
const Anchor = -1

const (
	pollEvery = 50 * time.Millisecond
)

// A Cluster is the processes of the homes in one folder. It is safe for concurrent use.
type Cluster struct {
	Manifest *testnet.Manifest
	Dir      string
	Binary   string
	// Logs is the folder for log files, if not Dir.
	Logs string
	// Env is added to each node's environment.
	Env []string

	mu        sync.Mutex
	processes map[int]*process.Process
}

// Name returns "anchor" or "node3", which also names its log file.
func Name(i int) string {
	if i == Anchor {
		return "anchor"
	}
	return fmt.Sprintf("node%d", i)
}

// Process returns the latest process of a node, or nil if it never started.
func (c *Cluster) Process(i int) *process.Process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.processes[i]
}

// Start runs a node that is down.
func (c *Cluster) Start(i int) error {
	last := c.Process(i)
	if last.Running() {
		return fmt.Errorf("%s is already running", Name(i))
	}
	if err := last.Failure(); err != nil {
		return fmt.Errorf("%s had stopped by itself: %w", Name(i), err)
	}
	command, env := []string{"node", "--home", testnet.NodeHome(c.Dir, i)}, c.Env
	if i == Anchor {
		command, env = []string{"anchor", "--home", testnet.AnchorHome(c.Dir)}, nil
	}
	p, err := process.Start(filepath.Join(cmp.Or(c.Logs, c.Dir), Name(i)+".log"), env, c.Binary, command...)
	if err != nil {
		return fmt.Errorf("start %s: %w", Name(i), err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.processes == nil {
		c.processes = map[int]*process.Process{}
	}
	c.processes[i] = p
	return nil
}

// Boot starts the anchor and then the nodes, and waits until all are ready.
func (c *Cluster) Boot(ctx context.Context, nodes []int) error {
	if err := c.Start(Anchor); err != nil {
		return err
	}
	if err := c.Await(ctx, []int{Anchor}, func(api.Status) bool { return true }); err != nil {
		return err
	}
	for _, i := range nodes {
		if err := c.Start(i); err != nil {
			return err
		}
	}
	return c.Await(ctx, nodes, func(s api.Status) bool { return s.Ready })
}

// Await waits until each node has shown a status that is good. It fails once any process stops by itself.
func (c *Cluster) Await(ctx context.Context, nodes []int, good func(api.Status) bool) error {
	for _, i := range nodes {
		for {
			status, err := c.Status(ctx, i)
			if err == nil && good(status) {
				break
			}
			if err := c.Failure(); err != nil {
				return err
			}
			if err := wait.For(ctx, pollEvery); err != nil {
				return fmt.Errorf("waiting for %s: %w", Name(i), err)
			}
		}
	}
	return nil
}

// Status asks a node for its status. The anchor's fills in only the fork.
func (c *Cluster) Status(ctx context.Context, i int) (status api.Status, err error) {
	url := c.Manifest.Anchor.API
	if i != Anchor {
		url = c.Manifest.Nodes[i].API
	}
	return plainClient.Status(ctx, url)
}

var plainClient = load.NewClient()

// Failure reports the first process that stopped by itself, if any did.
func (c *Cluster) Failure() error {
	for i := Anchor; i < len(c.Manifest.Nodes); i++ {
		if err := c.Process(i).Failure(); err != nil {
			return fmt.Errorf("%s stopped by itself: %w", Name(i), err)
		}
	}
	return nil
}

// Stop shuts down all the nodes and then the anchor. The error names those that did not stop cleanly.
func (c *Cluster) Stop() error {
	stop := func(i int) error {
		if err := c.Process(i).Stop(); err != nil {
			return fmt.Errorf("%s did not shut down cleanly: %w", Name(i), err)
		}
		return nil
	}
	var nodes errgroup.Group
	for i := range c.Manifest.Nodes {
		nodes.Go(func() error { return stop(i) })
	}
	return errors.Join(nodes.Wait(), stop(Anchor))
}

// Kill ends every process at once.
func (c *Cluster) Kill() {
	for i := Anchor; i < len(c.Manifest.Nodes); i++ {
		c.Process(i).Kill()
	}
}
