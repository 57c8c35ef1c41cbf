package replica

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/peer/wire"
)

// branch is what the tree sees of the replica.
type branch struct{ *Replica }

func (r branch) Send(to chain.Key, m *wire.Message)      { r.net.Send(to, m) }
func (r branch) SendAll(to []chain.Key, m *wire.Message) { r.cfg.Env.SendAll(to, m) }
func (r branch) Status() *wire.Status                    { return r.Heart.Status() }
func (r branch) KnownAccounts() int                      { return r.spread.KnownAccounts() }
func (r branch) Members() []chain.Validator              { return r.net.Members() }
func (r branch) Sightings() []wire.Sighting              { return r.Report.Sightings() }
func (r branch) TakeBatch(whole *chain.Batch)            { r.Fetch.OnPushed(whole) }

func (r branch) Entries(from uint64, limit int) []anchor.Entry {
	if !r.cfg.Relay || from < r.basis.Anchor.First() {
		return nil
	}
	return r.basis.Anchor.Entries(from, limit)
}
