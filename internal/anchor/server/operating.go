package server

import (
	"net/http"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/service"
)

const maxFaultsBytes = 1 << 20

func (s *server) postToken(r *http.Request) (any, error) {
	var grant remote.Grant
	if err := readJSON(r, maxRequestBytes, "admission", &grant); err != nil {
		return nil, err
	}
	if grant.MaxStake == 0 || grant.MaxStake > chain.MaxStake {
		return nil, api.Refuse(api.CodeBadRequest, "the largest stake is %d, and must be from 1 to %d", grant.MaxStake, chain.MaxStake)
	}
	copied, err := call(r.Context(), s.shared, func(s *service.Service, done func(bool, error)) { s.Desk().Grant(grant, done) })
	return remote.Granted{Token: s.tokenFor(grant), Copied: copied}, err
}

// getCandidates needs a token, since it shows which validators are down.
func (s *server) getCandidates(r *http.Request, _ *remote.Grant) (any, error) {
	return lookUp(r.Context(), s.shared, (*service.Desk).Candidates)
}

func (s *server) postRemoval(r *http.Request) (any, error) {
	var removal remote.Removal
	if err := readJSON(r, maxRequestBytes, "removal", &removal); err != nil {
		return nil, err
	}
	return call(r.Context(), s.shared, func(s *service.Service, done func(remote.Posted, error)) { s.Desk().Remove(removal.Key, done) })
}

func (s *server) putFaults(r *http.Request) (any, error) {
	faults := new(remote.Faults)
	if err := readJSON(r, maxFaultsBytes, "faults", faults); err != nil {
		return nil, err
	}
	return faults, s.run(r.Context(), func(s *service.Service, done func(error)) { s.Desk().SetFaults(faults, done) })
}
