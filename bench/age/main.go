// Command age runs a chain's anchor log through a day, a week and a month, and prints
// what the anchor, a node, a joiner and a wallet then pay for it.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/replica/anchorcopy"
	"harbor.example/kestrel/keys"
)

const (
	validators = 150
	// retainedFor is the history that a node keeps by default at 3,000 payments a second.
	retainedFor  = 70 * time.Minute
	segmentBytes = 4 << 20
	stride       = 10 * time.Minute
	day          = 24 * time.Hour
)

// A world is an anchor and a node that read one life of a chain.
type world struct {
	*anchortest.Life
	began              chain.Time
	root               string
	anchorDir, nodeDir disk.Dir
	anchor             *authority.Authority
	node               *anchorcopy.Copy
}

func main() {
	days := flag.String("days", "1,7,30", "the ages to measure at; each block takes 400 bytes of disk")
	every := flag.Duration("every", chain.DefaultBlockInterval, "the time between final blocks")
	parent := flag.String("dir", "", "where to make the scratch folder")
	flag.Parse()
	if *every < time.Millisecond {
		log.Fatalf("-every takes 1ms or more, not %s", *every)
	}
	var ages []time.Duration
	for text := range strings.SplitSeq(*days, ",") {
		count, err := strconv.Atoi(strings.TrimSpace(text))
		if err != nil || count < 1 {
			log.Fatalf("-days takes whole numbers from 1 up, not %q", text)
		}
		ages = append(ages, time.Duration(count)*day)
	}
	// The made-up clock stays ahead of the real one, so that serving the log starts no epoch.
	began := chain.TimeOf(time.Now())
	w := &world{Life: anchortest.NewLife(anchortest.New(validators, validators, time.Minute), began), began: began, root: must.Get(os.MkdirTemp(*parent, "age"))}
	defer os.RemoveAll(w.root)
	w.ProofEvery = *every
	w.anchorDir, w.nodeDir = must.Get(disk.OS(filepath.Join(w.root, "anchor"))), must.Get(disk.OS(filepath.Join(w.root, "node")))
	for _, age := range ages {
		w.anchor, w.node = w.loadAnchor(), w.openNode(w.nodeDir)
		do(w.node.Extend(w.Adopt(w.anchor.Log())))
		w.ageTo(w.began.Add(age))
		held := w.anchor.Log()
		fmt.Printf("day %d: %d entries, %d registrations, %d resets\n", age/day, held.Len(), held.Registrations(), held.Fork())
		must.Do(w.anchor.Close())
		must.Do(w.node.Close())
		w.anchor, w.node = nil, nil
		w.measure()
	}
}

func (w *world) loadAnchor() *authority.Authority {
	return must.Get(authority.Load(w.Genesis, w.Anchor, keys.Verifier{}, w.anchorDir))
}

func (w *world) openNode(dir disk.Dir) *anchorcopy.Copy {
	return must.Get(anchorcopy.Open(w.Genesis, keys.Verifier{}, dir, segmentBytes))
}

// ageTo stops just before a summary is due, when the most is held, so that the ages can be compared.
func (w *world) ageTo(end chain.Time) {
	runs, done := make(chan []anchor.Entry, 16), make(chan struct{})
	go func() {
		defer close(done)
		for run := range runs {
			w.read(run)
		}
	}()
	for w.Now < end {
		runs <- w.Run(stride)
	}
	close(runs)
	<-done
	for old := w.anchor.Summary(); w.anchor.Summary() == old; {
		w.read(w.Run(10 * time.Second))
	}
	w.read(w.Run(time.Duration(anchor.DefaultPeriod.Batches) * w.ProofEvery * 7 / 8))
}

func (w *world) read(run []anchor.Entry) {
	must.Get(w.anchor.Direct().TakeBack(run))
	do(w.node.Extend(run))
	if s := w.anchor.Summary(); s != nil {
		do(w.node.Keep(s))
	}
	retained := chain.Height(retainedFor / w.ProofEvery)
	do(w.node.Forget(max(w.node.Log().Checkpoint().Height, retained) - retained))
}

func do(job anchorcopy.Job, err error) {
	if must.Do(err); job != nil {
		must.Do(job())
	}
}
