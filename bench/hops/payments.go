package main

import (
	"fmt"
	"slices"
	"time"

	"harbor.example/kestrel/internal/lab/load"
)

func (r *run) printPayments() {
	var toCut, toCommitted, toFinal, committed, final []time.Duration
	for _, record := range r.records {
		for _, heard := range record.Blocks {
			b, chosen := r.blocks[uint64(heard.Height)]
			i := slices.IndexFunc(record.Finals, func(f load.Final) bool { return f.Height >= heard.Height })
			if !chosen || i < 0 {
				continue
			}
			cut, anchored := b.cut.Sub(record.Start), max(record.Finals[i].Known, heard.Known)
			for _, batch := range heard.Batches {
				for _, number := range record.Batches[batch].Paid {
					due, _ := record.Plan.Due(int(number &^ load.Respent))
					toCut, toCommitted, toFinal = append(toCut, cut-due), append(toCommitted, heard.Known-cut), append(toFinal, anchored-heard.Known)
					committed, final = append(committed, heard.Known-due), append(final, anchored-due)
				}
			}
		}
	}
	fmt.Printf("The tables cover %d validators, %d blocks and %d payments. They leave out %d blocks that needed a second round.\n",
		len(r.nodes), len(r.blocks), len(final), r.laterRounds)
	header("A payment", "Milliseconds: typical / slowest 1%")
	fmt.Printf("| From when it was due until its batch was cut | %s |\n", spread(toCut))
	fmt.Printf("| From then until its client heard `committed` | %s |\n", spread(toCommitted))
	fmt.Printf("| From then until it heard `final` | %s |\n", spread(toFinal))
	fmt.Printf("| In all, to `committed` | %s |\n", spread(committed))
	fmt.Printf("| In all, to `final` | %s |\n", spread(final))
}
