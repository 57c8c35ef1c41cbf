package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/anchor/server"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/lab/proxy"
)

// serve ends with its parent, which holds the other end of its input.
func serve(c *anchortest.Chain, index int) {
	roster := group.Roster{Version: 1}
	for i := range members {
		roster.Seats = append(roster.Seats, group.Seat{Name: fmt.Sprint("anchor-", i+1), URL: "http://" + advertised(i).String(), Votes: true})
	}
	ctx, stop := context.WithCancel(context.Background())
	go func() { _, _ = io.Copy(io.Discard, os.Stdin); stop() }()
	name := roster.Seats[index].Name
	must.Do(server.Serve(ctx, must.Get(net.Listen("tcp", own(index).String())), server.Config{
		Genesis: c.Genesis, Key: c.Anchor, Token: "token", Dir: disk.NewMemory(), FirstProtocol: release.Protocol(*protocol),
		Group: group.Config{Name: name, Roster: roster}, Log: slog.New(slog.NewTextHandler(os.Stderr, nil)).With("member", name),
	}))
}

type processes struct {
	network *proxy.Network
	mu      sync.Mutex
	all     [members]*os.Process
	frozen  [members]bool
}

func startGroup(ctx context.Context, network *proxy.Network) *processes {
	g := &processes{network: network}
	for i := range members {
		if g.start(i); *stall > 0 {
			go g.keepStalling(ctx, i)
		}
	}
	return g
}

func (g *processes) start(i int) {
	args := slices.Concat([]string{must.Get(os.Executable())}, os.Args[1:], []string{"-member", strconv.Itoa(i)})
	if *cores != "" {
		args = append([]string{"taskset", "-c", *cores}, args...)
	}
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Env, cmd.Stderr = append(os.Environ(), "GOMAXPROCS=2"), os.Stderr
	must.Get(cmd.StdinPipe())
	must.Do(cmd.Start())
	go func() { _ = cmd.Wait() }()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.all[i] = cmd.Process
}

func (g *processes) signal(i int, signal syscall.Signal) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if signal != syscall.SIGCONT || !g.frozen[i] {
		_ = g.all[i].Signal(signal) // it may have been killed
	}
}

func (g *processes) stop() {
	for i := range members {
		g.signal(i, syscall.SIGKILL)
	}
}

func (g *processes) keepStalling(ctx context.Context, i int) {
	for wait.For(ctx, rand.N(2*time.Second)) == nil {
		g.signal(i, syscall.SIGSTOP)
		time.Sleep(rand.N(*stall))
		g.signal(i, syscall.SIGCONT)
	}
}

// strike returns the fault's end.
func (g *processes) strike(fault string, now readings) func() {
	i := max(slices.IndexFunc(now[:], func(r reading) bool { return r.leads }), 0)
	freeze := func(frozen bool, signal syscall.Signal) {
		g.mu.Lock()
		g.frozen[i] = frozen
		g.mu.Unlock()
		g.signal(i, signal)
	}
	cut := func(cut bool) {
		g.network.Change(func(links map[proxy.Link]proxy.Condition) {
			for site := range trips {
				links[proxy.Link{From: site, To: i}] = proxy.Condition{Cut: cut && site != i}
				links[proxy.Link{From: i, To: site}] = proxy.Condition{Cut: cut && site != i}
			}
		})
	}
	switch fault {
	case "freeze":
		freeze(true, syscall.SIGSTOP)
		return func() { freeze(false, syscall.SIGCONT) }
	case "kill":
		g.signal(i, syscall.SIGKILL)
		return func() { g.start(i) }
	case "cut":
		cut(true)
		return func() { cut(false) }
	}
	log.Fatalf("-fault must be freeze, kill or cut, not %q", fault)
	return nil
}

type reading struct {
	leads           bool
	term, cpu, open float64
}

type readings [members]reading

func (g *processes) read() (all readings) {
	for i := range all {
		answer, err := http.Get("http://" + own(i).String() + "/metrics")
		must.Do(err)
		text := must.Get(io.ReadAll(answer.Body))
		answer.Body.Close()
		value := func(name string) float64 {
			return must.Get(strconv.ParseFloat(string(regexp.MustCompile("(?m)^" + name + " (.*)$").FindSubmatch(text)[1]), 64))
		}
		all[i] = reading{value("kestrel_anchor_leader") == 1, value("kestrel_anchor_term"), value("process_cpu_seconds_total"), value("process_open_fds")}
	}
	return all
}

func (now readings) since(before readings, span time.Duration) string {
	text := fmt.Sprintf("%.0f new terms; cores and open files:", max(now[0].term, now[1].term)-max(before[0].term, before[1].term))
	for i, r := range now {
		if r.cpu >= before[i].cpu { // otherwise it has restarted
			r.cpu -= before[i].cpu
		}
		text += fmt.Sprintf(" %.2f, %.0f%s", r.cpu/span.Seconds(), r.open, map[bool]string{true: " (leads)"}[r.leads])
	}
	return text
}
