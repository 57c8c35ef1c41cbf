package node

import (
	"runtime"
	"testing"

	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/node/httpapi"
)

func TestOnlyAFollowerGivesClientsAllItsCores(t *testing.T) {
	c, cores := newCluster(t, 1, 2), runtime.GOMAXPROCS(0)
	c.homes[2].Config.Limits.APICores, c.homes[2].Config.Limits.Rates = 1, &home.Rates{Posts: 7}
	c.startAnchor()
	for i := range c.homes {
		c.start(i)
	}
	validator := httpapi.APIStatus{Cores: max(1, cores/2), PostsPerSecond: 3000 * cores}
	for i, want := range []httpapi.APIStatus{validator, {Cores: cores}, {Cores: 1, PostsPerSecond: 7}} {
		await(c, i, "/v1/overview", func(o httpapi.Overview) bool { return o.Ready && o.API == want })
	}
}
