package cli

import (
	"strings"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/node/httpapi"
)

func TestAllIsWellOnlyIfTheAnchorsMembersAre(t *testing.T) {
	voting, absent := api.AnchorMember{Counts: true, Voting: true}, api.AnchorMember{Counts: true}
	for want, g := range map[string]*api.AnchorGroup{
		"All is well":     {Leader: "a", Members: []api.AnchorMember{voting, voting, voting}},
		"no vote from":    {Leader: "a", Members: []api.AnchorMember{voting, voting, absent}},
		"no leader":       {Members: []api.AnchorMember{voting, voting, voting}},
		"little room":     {Leader: "a", Members: []api.AnchorMember{{Voting: true, Warnings: []api.MemberWarning{api.DiskLow}}}},
		"does not answer": nil,
	} {
		if got := strings.Join(wellness(nil, httpapi.ConcernsOf(new(httpapi.Overview), new(httpapi.Validators), g)), " "); !strings.Contains(got, want) || !strings.Contains(got, "is well") {
			t.Errorf("want %q, got %q", want, got)
		}
	}
}
