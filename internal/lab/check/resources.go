package check

import (
	"fmt"
	"math"
	"slices"

	"harbor.example/kestrel/internal/lab/load"
)

// Resources is what a validator used, by its own metrics. A megabyte is a million bytes.
type Resources struct {
	Validators int   `json:"validators"`
	Cores      Range `json:"cores"`
	MemoryMB   Range `json:"peak_memory_mb"`
	SentMBPerS Range `json:"sent_mb_per_s"`
}

// A Range spans the validators.
type Range struct {
	Median float64 `json:"median"`
	Mean   float64 `json:"mean"`
	Max    float64 `json:"max"`
}

func rangeOf(values []float64) Range {
	if len(values) == 0 {
		return Range{}
	}
	slices.Sort(values)
	var sum float64
	for _, value := range values {
		sum += value
	}
	round := func(value float64) float64 { return math.Round(value*1000) / 1000 }
	return Range{round(values[len(values)/2]), round(sum / float64(len(values))), round(values[len(values)-1])}
}

func (j *judge) voters() map[string]bool {
	voters := map[string]bool{}
	for _, part := range j.Parts {
		for _, node := range part.Record.Voters {
			voters[node] = true
		}
	}
	return voters
}

// resources averages over the gaps between readings that lie inside a window.
func (j *judge) resources(windows []window) Resources {
	type sums struct{ seconds, cpu, sent, peak float64 }
	used := map[string]sums{}
	voters := j.voters()
	for _, part := range j.Parts {
		last := map[int]load.Usage{}
		for _, now := range part.Record.Usage {
			then, read := last[now.Node]
			last[now.Node] = now
			node := part.Record.Nodes[now.Node]
			inside := slices.ContainsFunc(windows, func(w window) bool { return then.At >= w.from && now.At <= w.to })
			restarted := now.CPUSeconds < then.CPUSeconds || now.SentBytes < then.SentBytes
			if read && inside && !restarted && now.At > then.At && (voters[node] || len(voters) == 0) {
				u := used[node]
				used[node] = sums{u.seconds + (now.At - then.At).Seconds(), u.cpu + now.CPUSeconds - then.CPUSeconds,
					u.sent + now.SentBytes - then.SentBytes, max(u.peak, now.RSSBytes)}
			}
		}
	}
	var cores, memory, sent []float64
	for _, u := range used {
		cores, memory, sent = append(cores, u.cpu/u.seconds), append(memory, u.peak/1e6), append(sent, u.sent/u.seconds/1e6)
	}
	return Resources{len(used), rangeOf(cores), rangeOf(memory), rangeOf(sent)}
}

// median describes the median validator, and its share of each payment at a rate.
func (r Resources) median(perSecond float64) string {
	text := fmt.Sprintf("%.2f cores, %.0f MB, %.2f MB/s sent", r.Cores.Median, r.MemoryMB.Median, r.SentMBPerS.Median)
	if perSecond == 0 {
		return text
	}
	return text + fmt.Sprintf("; %.1f µs and %.0f bytes a payment", r.Cores.Median*1e6/perSecond, r.SentMBPerS.Median*1e6/perSecond)
}
