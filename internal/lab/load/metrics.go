package load

import (
	"context"
	"math"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

const metricsGap = 5 * time.Second

// sampleUsage reads every node's metrics until ctx ends. A node that has none is left out.
func (r *run) sampleUsage(ctx context.Context) {
	for wait := -r.now(); pause(ctx, wait); wait = metricsGap {
		var reading errgroup.Group
		reading.SetLimit(8)
		for node := range r.roster.urls {
			reading.Go(func() error { return r.readUsage(ctx, node) })
		}
		_ = reading.Wait()
	}
}

func (r *run) readUsage(ctx context.Context, node int) error {
	text, err := r.client.call(ctx, quickCall, r.roster.urls[node]+"/metrics", nil)
	if err != nil {
		return err
	}
	usage := parseUsage(string(text))
	usage.Node, usage.At = node, r.now()
	r.with(func() { r.record.Usage = append(r.record.Usage, usage) })
	return nil
}

// parseUsage reads Prometheus text. It goes by the ends of names, so that it fits other systems' prefixes.
func parseUsage(text string) (usage Usage) {
	for line := range strings.Lines(text) {
		nameEnd := strings.IndexAny(line, "{ ")
		if nameEnd < 0 || line[0] == '#' {
			continue
		}
		fields := strings.Fields(line[max(nameEnd, strings.LastIndexByte(line, '}')+1):])
		if len(fields) == 0 {
			continue
		}
		value, err := strconv.ParseFloat(fields[0], 64)
		if err != nil || math.IsNaN(value) || math.IsInf(value, 0) {
			continue
		}
		switch name := line[:nameEnd]; {
		case strings.HasSuffix(name, "process_cpu_seconds_total"):
			usage.CPUSeconds = value
		case strings.HasSuffix(name, "process_resident_memory_bytes"):
			usage.RSSBytes = value
		case strings.HasSuffix(name, "disk_free_bytes"):
			usage.FreeBytes = value
		case strings.HasSuffix(name, "sent_bytes_total"):
			usage.SentBytes += value
		}
	}
	return usage
}
