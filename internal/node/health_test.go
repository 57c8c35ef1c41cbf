package node

import (
	"slices"
	"testing"

	"harbor.example/kestrel/internal/node/httpapi"
)

func warns(o httpapi.Overview, code string) bool {
	return slices.ContainsFunc(o.Warnings, func(w httpapi.Warning) bool { return w.Code == code })
}

func TestAValidatorStopsCountingWithItsLinkAndNotTenSecondsLater(t *testing.T) {
	c := newCluster(t, 2, 0)
	c.startAnchor()
	c.start(0)
	stop := c.start(1)
	await(c, 0, "/v1/overview", func(o httpapi.Overview) bool { return o.Height > 0 && len(o.Warnings) == 0 })
	stop()
	await(c, 0, "/v1/overview", func(o httpapi.Overview) bool {
		if warns(o, "no_blocks") {
			t.Error("it counted the other as voting until blocks were long overdue")
		}
		return warns(o, "no_quorum")
	})
}
