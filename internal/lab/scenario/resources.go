package scenario

import (
	"fmt"
	"time"

	"github.com/shirou/gopsutil/v4/disk"
	"github.com/shirou/gopsutil/v4/mem"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/testnet"
)

// What a run uses, in bytes, measured on bench-reset.toml and rounded up.
const (
	nodeMemory           = 70e6
	nodeMemoryByWallet   = 80
	nodeMemoryByPeer     = 300e3
	nodeMemoryByRate     = 10e3
	runnerMemory         = 500e6
	runnerMemoryByItem   = 100 // an account in the model, or a payment in the record
	runnerMemoryByWallet = 16

	nodeDisk          = 20e6
	nodeDiskByPayment = 210
	nodeDiskByWallet  = 50 // in the base, whose copy is made only if there is room
	// Snapshots of changes take so much for each payment, until they reach mostChangesByWallet.
	changesByPayment    = 40
	mostChangesByWallet = 100

	// usableShare leaves some of what is free to the machine's other work.
	usableShare = 0.9
)

// length estimates how long the load will last.
func (s *Scenario) length() time.Duration {
	var now, deadline time.Duration
	epoch := s.Cluster.Epoch.Duration
	for _, step := range s.Steps {
		base := map[string]time.Duration{"": now, afterPrevious: now, atAnchored: now, atEpoch: now + epoch, atDeadline: deadline}[step.At.event]
		now = max(now, base+step.At.offset) + step.For.Duration + time.Duration(step.Blocks)*s.Cluster.BlockInterval.Duration
		if step.Do == "roll" { // half of the limit, since a run may take twice its length
			now += time.Duration(len(step.Nodes.among(s.size()))) * (step.For.Duration + step.Within.Duration/2)
		}
		if step.Do == "register" || step.Do == "flood" {
			deadline = now + 2*epoch
		}
	}
	return now
}

// needs estimates the bytes of memory and disk that the run takes.
func (s *Scenario) needs() (memory, disk float64) {
	nodes, wallets := float64(s.size()), float64(s.Cluster.Wallets)
	payments, rate := s.Load.volume(s.length())
	snapshots := wallets*nodeDiskByWallet + min(min(payments, s.mostStored(rate))*changesByPayment, wallets*mostChangesByWallet)
	memory = nodes*(nodeMemory+nodes*nodeMemoryByPeer+wallets*nodeMemoryByWallet+rate*nodeMemoryByRate) +
		runnerMemory + wallets*runnerMemoryByWallet + (min(wallets, 2*payments)+payments)*runnerMemoryByItem
	disk = nodes*(nodeDisk+min(payments, s.mostStored(rate))*nodeDiskByPayment+snapshots) + float64(testnet.AccountsBytes(s.Cluster.Wallets))
	return memory, disk
}

// mostStored estimates how many payments a node keeps in a run that is long enough for it to prune.
func (s *Scenario) mostStored(rate float64) float64 {
	const mostBetweenSnapshots = 6.6e6
	between := min(rate*float64(s.Cluster.SnapshotEvery)*max(s.Cluster.BlockInterval.Seconds(), 1), mostBetweenSnapshots)
	unpruned := 30 * time.Second
	for _, step := range s.Steps {
		if step.Do == "pile-up" {
			unpruned += step.For.Duration + time.Duration(step.Blocks)*s.Cluster.BlockInterval.Duration
		}
	}
	return 2*between + rate*unpruned.Seconds() + float64(s.Cluster.Retain)/chain.EntrySize
}

// slowProcessor notes that a high rate was set for a faster processor than this one.
func (s *Scenario) slowProcessor(hasIFMA bool) (notes []string) {
	const highRate = 50_000
	if _, rate := s.Load.volume(s.length()); hasIFMA || rate < highRate {
		return nil
	}
	return []string{"This processor lacks AVX-512 IFMA, so signatures cost several times as much, and this rate may be out of its reach."}
}

// free returns the bytes of memory that this machine has to spare, and of disk under dir.
func free(dir string) (memory, space float64, err error) {
	virtual, err := mem.VirtualMemory()
	if err != nil {
		return 0, 0, err
	}
	usage, err := disk.Usage(dir)
	if err != nil {
		return 0, 0, err
	}
	return usableShare * float64(virtual.Available), usableShare * float64(usage.Free), nil
}

// fit refuses a scenario that needs more than is free, after lowering any depth
// that may be lowered. It returns a note of each that was.
func (s *Scenario) fit(freeMemory, freeDisk float64) (notes []string, err error) {
	diskShort := func() bool { _, disk := s.needs(); return disk > freeDisk }
	for i := range s.Steps {
		step := &s.Steps[i]
		asked := step.Blocks
		for step.FitDisk && step.Blocks > 1 && diskShort() {
			step.Blocks -= max(1, step.Blocks/100)
		}
		if step.Blocks < asked {
			fewer := int(asked - step.Blocks)
			s.Expect.MinBlocksDiscarded = max(0, s.Expect.MinBlocksDiscarded-fewer)
			notes = append(notes, fmt.Sprintf("The %.1f GB of disk that can be spared allow %d blocks to pile up, not %d.", freeDisk/1e9, step.Blocks, asked))
		}
	}
	switch memory, disk := s.needs(); {
	case memory > freeMemory:
		return nil, fmt.Errorf("%s needs about %.1f GB of memory, and %.1f GB can be spared", s.Name, memory/1e9, freeMemory/1e9)
	case disk > freeDisk:
		return nil, fmt.Errorf("%s needs about %.1f GB of disk, and %.1f GB can be spared; --dir chooses another disk", s.Name, disk/1e9, freeDisk/1e9)
	}
	return notes, nil
}
