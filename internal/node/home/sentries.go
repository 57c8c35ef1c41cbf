package home

import "harbor.example/kestrel/chain"

// Sentries returns the keys of the extra peers if the node hides behind them.
func (p *PeersConfig) Sentries() (sentries []chain.Key) {
	if !p.Hidden {
		return nil
	}
	for _, extra := range p.Extra {
		sentries = append(sentries, extra.Key)
	}
	return sentries
}
