package scenario

import (
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

func TestHostileRunCountsFailedRoundsAndGoesOnAcrossHeights(t *testing.T) {
	genesis := &chain.Genesis{MaxValidators: 100}
	for i := range 100 {
		genesis.Validators = append(genesis.Validators, chain.Validator{Key: chain.Key{byte(i), 1}, Stake: 1})
	}
	log := anchor.NewLog(genesis)
	var sightings []sighting
	var proposers []chain.Key
	for _, at := range []chain.Position{{Height: 1}, {Height: 2}, {Height: 2, Round: 1}, {Height: 3}, {Height: 4}} {
		proposers = append(proposers, log.Rota(0, 0, at.Height).Proposer(at.Round))
		for _, at.Step = range []chain.Step{chain.Prevote, chain.Precommit} {
			sightings = append(sightings, sighting{vote: chain.Vote{Ballot: chain.Ballot{Position: at}}})
		}
	}
	for want, turns := range [][]int{{}, {0, 2, 4}, {0, 1, 3}, {1, 2, 3}} {
		hostile := map[chain.Key]bool{}
		for _, turn := range turns {
			hostile[proposers[turn]] = true
		}
		if got := longestRun(sightings, log, hostile); got != want {
			t.Errorf("with turns %v hostile, the longest run is %d, want %d", turns, got, want)
		}
	}
}
