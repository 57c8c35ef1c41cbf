package cli

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/node/httpapi"
	"harbor.example/kestrel/keys"
)

func printRules(rules api.Rules) error {
	rows := newTable()
	for _, name := range slices.Sorted(maps.Keys(rules.InForce)) {
		rows.add(name, describeRule(name, rules.InForce[name]))
	}
	if err := rows.Flush(); err != nil {
		return err
	}
	fmt.Println()
	for i := range rules.Changes {
		printEnactment(&rules.Changes[i])
	}
	for _, coming := range rules.TakingHold {
		fmt.Printf("Not yet in force: %s, due %s.\n", describeSettings(coming.Set), dueOf(coming, chain.TimeOf(time.Now())))
	}
	printProposal(rules.Proposal)
	return nil
}

// addRuleChanges tells a node's operator what is to come.
func addRuleChanges(rows table, rules *api.Rules, o *httpapi.Overview) {
	if rules == nil {
		return
	}
	for _, coming := range rules.TakingHold {
		rows.add("rules to come", fmt.Sprintf("%s, due %s", describeSettings(coming.Set), dueOf(coming, o.Now)))
	}
	for _, e := range rules.Changes {
		if !e.Begun {
			rows.add("rules to come", fmt.Sprintf("%s, due %s", describeSettings(e.Set), relative(e.Date, o.Now)))
		}
	}
	if p := rules.Proposal; p != nil && o.Stake > 0 && !slices.Contains(p.ApprovedBy, o.Node) {
		rows.add("rules proposed", describeSettings(p.Set)+"; this validator has not approved that")
	} else if p != nil {
		rows.add("rules proposed", describeSettings(p.Set))
	}
}

func dueOf(coming api.TakingHold, now chain.Time) string {
	if coming.Date == 0 {
		return "at any moment"
	}
	return relative(coming.Date, now)
}

func printEnactment(e *api.Enactment) {
	state := "is enacted, and begins at"
	if e.Begun {
		state = "has begun, with the date"
	}
	fmt.Printf("Change %d %s %s: %s.\n", e.Number, state, time.UnixMilli(int64(e.Date)).Format(time.RFC3339), describeSettings(e.Set))
	printHoldUp(e.Waiting)
}

func printProposal(p *api.Proposal) {
	if p == nil {
		fmt.Println("No proposal is open.")
		return
	}
	fmt.Printf("Change %d is proposed: %s, with a notice of %s.\n", p.Number, describeSettings(p.Set), p.Notice())
	printApprovals(p)
	var flag string
	if hurriesFees(p) {
		flag = " --short-notice"
	}
	fmt.Printf("To approve it: kestrel rules approve %s --home DIR%s\n", p.ID, flag)
}

func printApprovals(p *api.Proposal) {
	fmt.Printf("It is approved by %s, with %s of a stake of %s.\n", count(uint64(len(p.ApprovedBy)), "validator"), number(p.ApprovedStake), number(p.TotalStake))
	printHoldUp(p.Waiting)
}

func printHoldUp(waiting string) {
	if waiting != "" {
		fmt.Printf("It waits, since %s.\n", plainText(waiting))
	}
}

// describeRule gives an address its checksum, so that it looks as its owner passed it on.
func describeRule(name, value string) string {
	if address, err := keys.ParseAddressAsRead(value); name == "fee_account" && err == nil {
		return keys.FormatAddress(address)
	}
	return value
}

func describeSettings(set chain.Settings) string {
	var all []string
	for _, name := range slices.Sorted(maps.Keys(set)) {
		all = append(all, name+"="+describeRule(name, set[name]))
	}
	return plainText(strings.Join(all, " "))
}
