package drill

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"harbor.example/audit/testnet"
)

const (
	validators = 5
	standby    = 3
	members    = 3
	// archivist keeps an archive, and next to no other history.
	archivist = validators + 1
	// latecomer first starts at the deadline of its registration. As a follower, it asks the other two for a place first.
	latecomer = validators + 2

	// Each host uses the same ports, all below the range that Linux hands out.
	anchorPort, apiPort, peerPort = "27100", "27101", "27102"
	hiddenPeerPort                = "27103"
	// A node reaches the members through this port and the next ones.
	firstAnchorGate = 27104
)

// Cluster is an anchor's group and some nodes on this machine, each on a loopback address of its own.
type Cluster struct {
	Net             *testnet.Net
	binary, hostile string
	dir             string
	wires           *switchboard
	nodes           []*process

	groupMu sync.Mutex // held by whoever acts on the members
	members []*process

	mu      sync.Mutex
	crashes []string
}

// Launch makes a chain in dir, with settings drawn from the seed, and starts it.
// The smaller limit on a batch is one that bursts reach, but that the rate of payments stays under.
func Launch(binary, hostile, dir string, seed uint64, rate float64) (*Cluster, error) {
	random := rand.New(rand.NewPCG(seed, 0))
	// Addresses don't come from the seed, so that two audits with one seed can share a machine.
	subnet := fmt.Sprintf("127.%d.%d.", 100+rand.IntN(100), rand.IntN(256))
	var hosts []string
	for i := range validators + standby {
		hosts = append(hosts, fmt.Sprint(subnet, i+1))
	}
	var memberHosts []string
	for i := range members {
		memberHosts = append(memberHosts, fmt.Sprint(subnet, 250+i))
	}
	small := fmt.Sprint(int(5 * rate))
	settings := []string{
		"--epoch", "6s", "--block-interval", []string{"1s", "100ms", "250ms"}[random.IntN(3)],
		[]string{"--relay", "--no-relay"}[random.IntN(2)], "--max-batch", []string{"524288", small, small}[random.IntN(3)],
		"--snapshot-every", "32", "--max-validators", "9", "--uneven", "--standby", fmt.Sprint(standby),
		"--order-table", []string{"0", "40", "40"}[random.IntN(3)],
	}
	fmt.Println("settings:", strings.Join(settings, " "))
	args := append([]string{
		"testnet", "--dir", dir, "--hosts", strings.Join(hosts, ","), "--anchor-host", strings.Join(memberHosts, ","), "--wallets", "300",
		"--anchor-port", anchorPort, "--api-port", apiPort, "--peer-port", peerPort, "--seed", fmt.Sprint(seed),
	}, settings...)
	if output, err := exec.Command(binary, args...).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("kestrel testnet: %w: %s", err, output)
	}
	net, err := testnet.Read(dir)
	if err != nil {
		return nil, err
	}
	c := &Cluster{Net: net, binary: binary, hostile: hostile, dir: dir, wires: newSwitchboard(hosts)}
	for _, member := range net.Anchors {
		c.members = append(c.members, &process{cluster: c, role: "anchor", home: member.Home})
	}
	c.forgetNotes()
	err = c.startMembers()
	for i, host := range hosts {
		node := &process{cluster: c, role: "node", home: testnet.Home(dir, i)}
		c.nodes = append(c.nodes, node)
		err = errors.Join(err, c.configure(i, host))
		if i < validators || i == latecomer { // The anchor will know at their starts that they have never signed.
			err = errors.Join(err, os.RemoveAll(filepath.Join(node.home, "signer")))
		}
		if i != latecomer {
			err = errors.Join(err, node.start())
		}
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// configure puts the switchboard between a node and both its peers and the anchor, and sets up the archive.
func (c *Cluster) configure(node int, host string) error {
	path := filepath.Join(testnet.Home(c.dir, node), "config.toml")
	config, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	text := string(config)
	changes := map[string]string{
		"listen = '" + host + ":" + peerPort: "listen = '" + host + ":" + hiddenPeerPort,
	}
	for i, member := range c.Net.Anchors {
		gate := fmt.Sprint(host, ":", firstAnchorGate+i)
		changes[member.API] = "http://" + gate
		err = errors.Join(err, c.wires.serve(gate, hostPort(member.API), node, true))
	}
	if node == latecomer {
		changes["hidden = false"] = fmt.Sprintf("seeds = ['%s', '%s']", c.Net.Nodes[validators].Address, c.Net.Nodes[archivist].Address)
	}
	if node == archivist {
		var sources []string
		for _, source := range c.Net.Nodes[:archivist] {
			sources = append(sources, "'"+source.API+"'")
		}
		changes["retain = '2GiB'"] = "retain = '64KiB'"
		changes["keep = false"] = "keep = true\nsources = [" + strings.Join(sources, ", ") + "]"
	}
	for old, updated := range changes {
		if !strings.Contains(text, old) {
			return fmt.Errorf("%s lacks %q", path, old)
		}
		text = strings.Replace(text, old, updated, 1)
	}
	return errors.Join(err, os.WriteFile(path, []byte(text), 0o600), c.wires.serve(host+":"+peerPort, host+":"+hiddenPeerPort, node, false))
}

func hostPort(url string) string { return strings.TrimPrefix(url, "http://") }

// Close kills every process, and names those that had ended by themselves.
func (c *Cluster) Close() (crashes []string) {
	for _, p := range append(c.nodes, c.members...) {
		p.kill()
	}
	c.wires.close()
	c.forgetNotes()
	return c.crashes
}

func (c *Cluster) crashed(format string, args ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.crashes = append(c.crashes, fmt.Sprintf(format, args...))
}

// process is a node or a member of the anchor. One goroutine at a time may act on it.
type process struct {
	cluster    *Cluster
	role, home string
	flags      []string
	strategy   string // the seed of the hostile program, if that runs the home
	command    *exec.Cmd
	ended      chan struct{}
}

func (p *process) start() error {
	log, err := os.OpenFile(p.home+".log", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(p.cluster.binary, append([]string{p.role, "--home", p.home}, p.flags...)...)
	if p.strategy != "" {
		command = exec.Command(p.cluster.hostile, "-seed", p.strategy, p.home)
	}
	command.Stdout, command.Stderr, command.Env = log, log, append(os.Environ(), "GOMAXPROCS=2")
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	if err := command.Start(); err != nil {
		return err
	}
	ended := make(chan struct{})
	p.command, p.ended = command, ended
	go func() {
		defer close(ended)
		err := command.Wait()
		if command.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGKILL {
			p.cluster.crashed("%s ended by itself (%v); see %s.log", filepath.Base(p.home), err, p.home)
		}
	}()
	return nil
}

func (p *process) signal(s syscall.Signal) {
	if p.command != nil {
		_ = p.command.Process.Signal(s) // one that has ended is reported as a crash
	}
}

func (p *process) kill() {
	p.signal(syscall.SIGKILL)
	if p.command != nil {
		<-p.ended
	}
}
