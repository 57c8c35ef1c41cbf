package check

import (
	"slices"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

// checkCoverage fails a record in which some rule had nothing to judge.
func (a *audit) checkCoverage(options Options) {
	if len(a.resets) < options.MinResets {
		a.violate(Coverage, "%d resets, and %d are wanted", len(a.resets), options.MinResets)
	}
	for _, fault := range a.Faults {
		a.count("faults: " + fault.Kind)
	}
	wanted := []string{
		"signatures", "certificates", "precommit quorums", "payments rolled back", "receipts final", "receipts committed",
		"receipts that had to be settled", "balances", "proofs", "waits", "block events", "payments paged",
		"healthy 10 s windows", "resets with a quorum up afterwards",
	}
	if options.EveryFault {
		wanted = append(wanted, "polls of a node that had to know of its cut", "payments that the fallback had to keep in order", "blocks committed beside a liar", "summaries", "receipts from an archive")
		for _, kind := range []string{record.Killed, record.Rebooted, record.Paused, record.CutOff, record.Wiped, record.Restored, record.AnchorWiped} {
			wanted = append(wanted, "faults: "+kind)
		}
	}
	if a.Version > 1 {
		wanted = append(wanted, "answers that said what they cover", "blocks that had to be carried")
	}
	if a.Version > 2 {
		wanted = append(wanted, "first starts", "calls that the anchor had to refuse", "registrations with a joiner's token", "vigils", "cancels")
	}
	if a.Version > 2 && options.EveryFault {
		wanted = append(wanted, "first starts with a third of a new fork's stake", "resets that removed a third of the stake",
			"renewals", "reboots after which a node was recovering", "moments with a third of the stake recovering", "carries offered without custody", "carries offered with custody",
			"cancels that had to win", "pending receipts with the reason overdraft")
	}
	if a.Version > 3 {
		wanted = append(wanted, "words of custody")
	}
	if a.Version > 4 {
		wanted = append(wanted, "orders paid", "orders failed", "orders voided", "orders stopped", "orders renewed", "conversions")
	}
	if a.Version > 5 {
		wanted = append(wanted, "deposits", "deposits refused for a used ID", "claims paid", "claims that came again", "books")
	}
	if a.Version > 6 {
		wanted = append(wanted, "readings of the log", "payments to a watchlist")
	}
	if a.Version > 6 && options.EveryFault {
		wanted = append(wanted, "payments timed while all was calm", "polls of a current follower of followers",
			"starts that outlived damaged snapshots", "changes of fee", "changes of block_interval", "changes of epoch", "hand-overs",
			"proposals withdrawn", "batches that change the rules", "opening fees", "runs of batches held to the interval")
		for _, kind := range []string{record.Killed, record.Paused, record.Wiped, record.Restored} {
			wanted = append(wanted, memberFaultName(kind, true), memberFaultName(kind, false))
		}
	}
	if a.Version > 7 {
		wanted = append(wanted, "lookups of orders", "late repeats of orders", "rows of payrolls listed", "receipts dropped", "receipts of deposits",
			"movements listed", "payments in a history of orders", "payments in an exit's history")
	}
	if a.Version > 9 && options.EveryFault {
		wanted = append(wanted, "suspensions", "rescues")
	}
	if a.Version > 10 && options.EveryFault {
		wanted = append(wanted, "transactions refused: no_grant", "transactions refused: limit", "transactions refused: hold", "transactions refused: signers")
		for _, kind := range []string{"new controllers", "grants", "captures", "revocations", "payments under a grant"} {
			wanted = append(wanted, "transactions anchored: "+kind)
		}
	}
	if a.Version > 11 && a.Wallets < len(a.Opening.Order) {
		wanted = append(wanted, "postings in the feed", "forced withdrawals paid", "forced withdrawals refused to a stranger")
	}
	if a.Version > 11 && options.EveryFault {
		wanted = append(wanted, "closings", "payouts", "payouts of deposits", "last claims that came again", "last claims refused")
	}
	if a.Version > 8 {
		wanted = append(wanted, "transactions rolled back", "transactions dropped: replaced", "transactions refused: funds",
			"lasting records paid", "lasting records cancelled", "proofs of records", "postings paged")
		for _, kind := range []string{"cancels", "steps of payrolls", "made IDs", "dated IDs", "IDs alone"} {
			wanted = append(wanted, "transactions anchored: "+kind)
		}
	}
	if a.Counts["faults: "+record.Surge] > 0 && a.Version > 2 {
		wanted = append(wanted, "refusals with advice", "pending receipts with the reason given_up", "surges that had to be worked off")
	}
	for _, name := range wanted {
		if a.Counts[name] == 0 {
			a.violate(Coverage, "no %s", name)
		}
	}
	if unseen := a.Counts[unseenBatches]; 2*unseen > a.Counts["batches"] {
		a.violate(Coverage, "the headers of %d of %d batches were not heard", unseen, a.Counts["batches"])
	}
	for _, v := range a.log.Set(a.log.Posted) {
		node := a.node(v.Key)
		if node >= 0 && !slices.Contains(options.Gone, node) &&
			!slices.ContainsFunc(a.Votes, func(vote record.Vote) bool { return vote.Signer == v.Key && !vote.Relayed }) {
			a.violate(Coverage, "no vote was heard from node %d itself", node)
		}
	}
}

// checkSurvey goes by the answers, and not only by the recorder's word that it finished.
func (a *audit) checkSurvey(gone []int) {
	if !a.Survey.Finished {
		a.violate(Coverage, "the survey was cut short, or is not in the record")
		return
	}
	blocks, balances, asked := map[[2]uint64]bool{}, map[int]map[spec.Hash]bool{}, map[int]map[spec.Hash]bool{}
	for node := range a.Nodes {
		balances[node], asked[node] = map[spec.Hash]bool{}, map[spec.Hash]bool{}
	}
	for _, block := range a.Blocks {
		if block.Asked >= a.Survey.From {
			blocks[[2]uint64{uint64(block.Node), block.Height}] = true
		}
	}
	for _, account := range a.Accounts {
		if account.Asked >= a.Survey.From {
			balances[account.Node][account.Address] = true
		}
	}
	settled := map[spec.Hash]bool{}
	for _, r := range a.Receipts {
		if r.Asked >= a.Survey.From {
			asked[r.Node][r.ID], settled[r.ID] = true, settled[r.ID] || spec.Settled(r.Status)
		}
	}
	for node, spells := range a.spells {
		if slices.Contains(gone, node) || len(spells) == 0 {
			continue
		}
		var lacking struct{ blocks, balances, receipts int }
		for height := max(1, spells[len(spells)-1].last().FirstHeight); height <= a.Survey.Height; height++ {
			if !blocks[[2]uint64{uint64(node), height}] {
				lacking.blocks++
			}
		}
		for _, wallet := range a.Opening.Order {
			if !balances[node][wallet] && wallet != a.Genesis.FeeAccount {
				lacking.balances++
			}
		}
		for id := range a.sent {
			if !settled[id] && !asked[node][id] {
				lacking.receipts++
			}
		}
		if lacking.blocks+lacking.balances+lacking.receipts > 0 {
			a.violate(Coverage, "the survey lacks answers from node %d: %+v", node, lacking)
		}
	}
}
