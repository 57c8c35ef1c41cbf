// Hops says where the time went in a run of bench/machine, as tables in Markdown. docs/measuring.md has the steps.
package main

import (
	"flag"
	"fmt"
	"os"
	"time"
)

func main() {
	from := flag.Duration("from", 5*time.Second, "leave out the load before this")
	to := flag.Duration("to", time.Hour, "leave out the load after this")
	flag.Parse()
	if flag.NArg() != 1 {
		fmt.Fprintln(os.Stderr, "usage: hops [-from TIME] [-to TIME] RESULTS")
		os.Exit(2)
	}
	r, err := readRun(flag.Arg(0), *from, *to)
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	r.printPayments()
	r.printPhases()
	r.printShares()
	r.printStragglers()
	r.printUsage()
}
