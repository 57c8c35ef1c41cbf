package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// A phase ends with one of some steps in the log. A batch comes either whole or in parts.
type phase struct {
	title, spent string
	steps        []string
}

// phases lie between two commits of a validator, in this sequence.
var phases = []phase{
	{"Has the proposal", "Waiting for the proposal", []string{"proposal"}},
	{"Has the batch", "Waiting for the batch", []string{"batch arrived", "part arrived"}},
	{"Has checked it", "Computing: signatures", []string{"batch checked", "part checked"}},
	{"Has executed and stored it", "Computing and on disk: the batch", []string{"voting prevote"}},
	{"Has signed a prevote", "On disk: the prevote", []string{"voted prevote"}},
	{"Has a quorum's prevotes", "Waiting for prevotes", []string{"voting precommit"}},
	{"Has signed a precommit", "On disk: the lock and the precommit", []string{"voted precommit"}},
	{"Has committed", "Waiting for precommits", []string{"committed"}},
}

// endOf gives the steps that show a phase to be over. A later one's do too, since a proposer or a slow node skips some.
func endOf(i int) (steps []string) {
	for _, phase := range phases[i:] {
		steps = append(steps, phase.steps...)
	}
	return steps
}

func (r *run) printPhases() {
	header("Milliseconds from a batch's cut: typical block / slowest 1%", "The first", "Half", "A quorum", "90%", "The last")
	for i, phase := range phases {
		r.printPhase(phase.title, r.nodes, endOf(i)...)
	}
	r.printPhase("A member has the proof", r.members, "proof taken")
	r.printPhase("A member has logged it", r.members, "logged")
	r.printPhase("Has the anchor's entry", r.nodes, "anchored")
}

func (r *run) printPhase(title string, among []*process, steps ...string) {
	var first, half, quorum, most, last []time.Duration
	for _, b := range r.blocks {
		if all := b.arrivals(among, steps...); len(all) > 0 {
			at := func(share float64) time.Duration { return all[rankIndex(len(all), share)].after }
			first, half, most, last = append(first, at(0)), append(half, at(0.5)), append(most, at(0.9)), append(last, at(1))
			quorum = append(quorum, r.quorum(all))
		}
	}
	if len(among) == 0 || among[0].stake() == 0 {
		fmt.Printf("| %s | %s | | | | %s |\n", title, spread(first), spread(last))
		return
	}
	fmt.Printf("| %s | %s | %s | %s | %s | %s |\n", title, spread(first), spread(half), spread(quorum), spread(most), spread(last))
}

// printShares divides the time from one commit to the next, at the nine-tenths of the validators that committed first.
func (r *run) printShares() {
	spent, whole, count := make([]time.Duration, len(phases)), time.Duration(0), 0
	for _, b := range r.blocks {
		all := b.arrivals(r.nodes, "committed")
		for _, a := range all[:rankIndex(len(all), 0.9)+1] {
			since, _ := a.reached("committed", b.height-1)
			count++
			for i := range phases {
				took := max(b.cut.Add(b.arrivals([]*process{a.process}, endOf(i)...)[0].after).Sub(since), 0)
				spent[i], whole, since = spent[i]+took, whole+took, since.Add(took)
			}
		}
	}
	header("From one commit to the next, at the first 90% of the validators", "Mean milliseconds", "Share")
	for i, phase := range phases {
		fmt.Printf("| %s | %.1f | %.0f%% |\n", phase.spent, spent[i].Seconds()*1000/float64(count), 100*spent[i].Seconds()/whole.Seconds())
	}
}

// printStragglers names the validators that were most often in the last tenth to commit.
func (r *run) printStragglers() {
	late, bySite, total := map[*process]int{}, map[string]int{}, 0
	for _, b := range r.blocks {
		all := b.arrivals(r.nodes, "committed")
		for _, a := range all[min(rankIndex(len(all), 0.9)+1, len(all)-1):] {
			late[a.process]++
			bySite[a.site()]++
			total++
		}
	}
	header("Most often in the last tenth to commit", "Site", "Share of blocks", "Its machine's busy cores", "Taken by the host")
	worst := slices.SortedFunc(maps.Keys(late), func(a, b *process) int { return cmp.Or(late[b]-late[a], strings.Compare(a.name, b.name)) })
	for _, p := range worst[:min(5, len(worst))] {
		fmt.Printf("| %s | %s | %d%% | %.2f | %.2f |\n", p.name, p.site(), 100*late[p]/len(r.blocks), p.cores(), p.rate("cpu_stolen")/ticks)
	}
	var shares []string
	for _, site := range slices.Sorted(maps.Keys(bySite)) {
		shares = append(shares, fmt.Sprintf("%d%% in %s", 100*bySite[site]/total, site))
	}
	fmt.Printf("\nThe last tenth were %s.\n", strings.Join(shares, ", "))
}
