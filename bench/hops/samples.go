package main

import (
	"fmt"
	"os"
	"strconv"
	"strings"
)

// A sample is one reading of a machine's counters and its node's, by `bench/machine sample`.
type sample map[string]string

func readSamples(path string, p *process) error {
	text, err := os.ReadFile(path)
	for row := range strings.Lines(string(text)) {
		name, value, _ := strings.Cut(strings.TrimSpace(row), " ")
		if name == "time" {
			p.first, p.last = p.last, sample{}
		} else if p.last == nil {
			return fmt.Errorf("%s does not start with a time", path)
		}
		p.last[name] = value
	}
	return err
}

func (s sample) number(name string) float64 {
	value, _ := strconv.ParseFloat(s[name], 64) // a counter that is missing counts as 0
	return value
}

func (p *process) stake() float64 { return p.last.number("kestrel_stake") }

func (p *process) site() string { return p.last["site"] }

// rate returns how much a counter rose in a second.
func (p *process) rate(name string) float64 {
	return (p.last.number(name) - p.first.number(name)) / (p.last.number("time") - p.first.number("time"))
}

// ticks is how many the kernel counts in a second of a core.
const ticks = 100

func (p *process) cores() float64 { return (p.rate("cpu_user") + p.rate("cpu_kernel")) / ticks }

func (r *run) printUsage() {
	header("A validator's machine, each second", "Median", "90%", "Most")
	for _, counter := range []struct {
		title, name string
		unit        float64
	}{
		{"The node's process, in cores", "process_cpu_seconds_total", 1},
		{"Its loop, busy", "kestrel_loop_busy_seconds_total", 1},
		{"Its Ledger lane, busy", `kestrel_lane_busy_seconds_total{lane="ledger"}`, 1},
		{"Its Durable lane, busy", `kestrel_lane_busy_seconds_total{lane="durable"}`, 1},
		{"Its Parallel lane, busy", `kestrel_lane_busy_seconds_total{lane="parallel"}`, 1},
		{"All programs, in cores", "cpu_user", ticks},
		{"The kernel, in cores", "cpu_kernel", ticks},
		{"Taken by the host, in cores", "cpu_stolen", ticks},
		{"Thousands of messages sent", "kestrel_peer_sent_messages_total", 1000},
		{"Thousands of TCP segments sent", "segments_sent", 1000},
		{"MB sent to peers", "kestrel_peer_sent_bytes_total", 1e6},
	} {
		var rates []float64
		for _, p := range r.nodes {
			rates = append(rates, p.rate(counter.name)/counter.unit)
		}
		fmt.Printf("| %s | %.2f | %.2f | %.2f |\n", counter.title, rank(rates, 0.5), rank(rates, 0.9), rank(rates, 1))
	}
}
