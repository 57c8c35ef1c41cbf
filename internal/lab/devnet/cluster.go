package devnet

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/base/ask"
	"harbor.example/kestrel/internal/base/dial"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/lab/load"
	"harbor.example/kestrel/internal/lab/process"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/internal/replica/follow"
)

// Anchor stands for the anchor's first member wherever a Cluster takes a node's index.
const Anchor = -1

// Member stands for the anchor's member i in the same way. It is its own inverse.
func Member(i int) int { return Anchor - i }

// firstSigner lies below every member.
const firstSigner = Anchor - group.MaxSeats

// Signer stands for the signer of node i in the same way, and is its own inverse too.
func Signer(i int) int { return firstSigner - i }

// CheckMembers says what is wrong with a number of the anchor's members.
func CheckMembers(n int) error {
	if n < 1 || n > group.MaxSeats {
		return fmt.Errorf("%d members of the anchor; want 1 to %d, and usually 3 or 5", n, group.MaxSeats)
	}
	return nil
}

const (
	pollEvery  = 50 * time.Millisecond
	probeLimit = 3 * time.Second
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
	// Disks has one for each node whose syncs may be slowed.
	Disks map[int]*process.Disk

	mu        sync.Mutex
	processes map[int]*process.Process
	binaries  sync.Map // from a node to its program, where that is not Binary
}

// Name returns "anchor", "anchor-2", "node3" or "node3-signer", which also names its home and its log file.
func Name(i int) string {
	if i <= firstSigner {
		return testnet.SignerHome(Name(Signer(i)))
	}
	if i <= Anchor {
		return testnet.MemberHome("", Member(i))
	}
	return testnet.NodeHome("", i)
}

// Home returns the folder of a node or a member.
func (c *Cluster) Home(i int) string { return filepath.Join(c.Dir, Name(i)) }

// Members returns all the anchor's.
func (c *Cluster) Members() (members []int) {
	for i := range c.Manifest.Anchors {
		members = append(members, Member(i))
	}
	return members
}

// Signers returns those of all the nodes that have one.
func (c *Cluster) Signers() (signers []int) {
	for i, node := range c.Manifest.Nodes {
		if node.Signer != "" {
			signers = append(signers, Signer(i))
		}
	}
	return signers
}

func (c *Cluster) all() []int {
	all := append(c.Members(), c.Signers()...)
	for i := range c.Manifest.Nodes {
		all = append(all, i)
	}
	return all
}

// Process returns the latest process of a node, or nil if it never started.
func (c *Cluster) Process(i int) *process.Process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.processes[i]
}

// SetBinary makes a node run another program from its next start on.
func (c *Cluster) SetBinary(i int, path string) { c.binaries.Store(i, path) }

// Start runs a node that is down, and its signer if that is down too.
func (c *Cluster) Start(i int) error {
	if i > Anchor && c.Manifest.Nodes[i].Signer != "" && !c.Process(Signer(i)).Running() {
		if err := c.Start(Signer(i)); err != nil {
			return err
		}
	}
	last := c.Process(i)
	if last.Running() {
		return fmt.Errorf("%s is already running", Name(i))
	}
	if err := last.Failure(); err != nil {
		return fmt.Errorf("%s had stopped by itself: %w", Name(i), err)
	}
	command, env := []string{"node", "--home", c.Home(i)}, c.Env
	if i <= firstSigner {
		command = []string{"signer", "--home", c.Home(i)}
	} else if i <= Anchor {
		command, env = []string{"anchor", "--home", c.Home(i)}, nil
	}
	start, binary := process.Start, c.Binary
	if disk := c.Disks[i]; disk != nil {
		start = disk.Start
	}
	if own, ok := c.binaries.Load(i); ok {
		binary = own.(string)
	}
	p, err := start(filepath.Join(cmp.Or(c.Logs, c.Dir), Name(i)+".log"), env, binary, command...)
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
	for _, member := range c.Members() {
		if err := c.Start(member); err != nil {
			return err
		}
	}
	if err := c.Await(ctx, c.Members(), func(api.Status) bool { return true }); err != nil {
		return err
	}
	return c.StartAll(ctx, nodes)
}

// StartAll starts some nodes, and waits until all are ready.
func (c *Cluster) StartAll(ctx context.Context, nodes []int) error {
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
	return plainClient.Status(ctx, c.url(i))
}

func (c *Cluster) url(i int) string {
	if i <= Anchor {
		return c.Manifest.Anchors[Member(i)].API
	}
	return c.Manifest.Nodes[i].API
}

// IsReady reports whether a node or a member passes its own check of readiness. A member's group must have ended its roll call too.
func (c *Cluster) IsReady(ctx context.Context, i int) bool {
	var answer struct{ Waiting string }
	err := c.Probe(ctx, i, "/readyz", func(body io.Reader) error {
		if i > Anchor {
			return nil
		}
		return json.NewDecoder(body).Decode(&answer)
	})
	return err == nil && answer.Waiting == ""
}

// Probe gets a path from a node or a member once.
func (c *Cluster) Probe(ctx context.Context, i int, path string, read func(io.Reader) error) error {
	ctx, cancel := context.WithTimeout(ctx, probeLimit)
	defer cancel()
	return ask.Get(ctx, probeClient, c.url(i)+path, chain.Hash{}, read)
}

// Place asks a node where it is in the tree of followers.
func (c *Cluster) Place(ctx context.Context, i int) (follow.Status, error) {
	var overview struct {
		Tree follow.Status `json:"tree"`
	}
	err := ask.Get(ctx, probeClient, c.url(i)+"/v1/overview", chain.Hash{}, ask.JSON(&overview, 1<<20))
	return overview.Tree, err
}

var probeClient = dial.HTTP()

var plainClient = load.NewClient()

// Failure reports the first process that stopped by itself, if any did.
func (c *Cluster) Failure() error {
	for _, i := range c.all() {
		if err := c.Process(i).Failure(); err != nil {
			return fmt.Errorf("%s stopped by itself: %w", Name(i), err)
		}
	}
	return nil
}

// Stop shuts down all the nodes, and then their signers and the anchor. The error names those that did not stop cleanly.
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
	err := nodes.Wait()
	for _, i := range append(c.Signers(), c.Members()...) {
		err = errors.Join(err, stop(i))
	}
	return err
}

// Kill ends every process at once.
func (c *Cluster) Kill() {
	for _, i := range c.all() {
		c.Process(i).Kill()
	}
}
