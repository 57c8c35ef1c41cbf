package server

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"net/http"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/service"
	"harbor.example/kestrel/internal/base/intake"
	"harbor.example/kestrel/internal/base/must"
)

// maxWaitingBytes bounds the bodies of the proofs that wait at one desk.
const maxWaitingBytes = 256 << 20

var errTooLong = api.Refuse(api.CodeTooLarge, "proof has more than %d blocks", anchor.MaxProof)

// A proofDesk checks one proof at a time. Provers mostly send the same blocks,
// so all but the first find them anchored and cost next to nothing.
type proofDesk struct {
	turns   *intake.Turns
	waiting *intake.Quota
}

func newProofDesk() *proofDesk {
	return &proofDesk{turns: intake.NewTurns(1), waiting: intake.NewQuota(maxWaitingBytes, "bytes of proofs waiting to be checked")}
}

// maxProofBytes fits the longest proof by a set of so many seats, as indented JSON.
func maxProofBytes(seats int) int64 { return anchor.MaxProof * int64(1024+192*seats) }

func decodeProof(contentType string, body []byte, seats int) ([]remote.ProvedBlock, error) {
	var run []remote.ProvedBlock
	if contentType == remote.CBORType {
		// Short lists stop a small body from swelling in memory.
		err := must.Get(cbor.DecOptions{MaxArrayElements: max(anchor.MaxProof, seats)}.DecMode()).Unmarshal(body, &run)
		return run, err
	}
	// encoding/json drops what an array has no room for; one spare slot shows the excess.
	var slots [anchor.MaxProof + 1]*remote.ProvedBlock
	if err := decodeJSON(body, &slots); err != nil {
		return nil, err
	}
	if slots[anchor.MaxProof] != nil {
		return nil, errTooLong
	}
	for i, cert := range slots {
		if cert == nil {
			continue
		}
		if i != len(run) {
			return nil, errors.New("a certificate is null")
		}
		run = append(run, *cert)
	}
	return run, nil
}

// An awaited answer is that to a proof which has been judged. It takes a round among the members, for which no other proof need wait.
type awaited func() (remote.Checkpoint, error)

func (s *server) postProof(r *http.Request) (any, error) {
	answer, err := s.queueProof(r)
	if err != nil {
		return nil, err
	}
	return answer()
}

// queueProof has a desk for validators and one for anyone, so that no stream of
// bad proofs from outside can hold a good one up past a deadline.
func (s *server) queueProof(r *http.Request) (_ awaited, err error) {
	client := intake.ClientOf(r)
	header := r.Header.Get(remote.ProverHeader)
	if header == "" {
		return s.checkAt(s.public, client, r, nil)
	}
	v, err := readVoucher(s.chainID, header)
	if err != nil {
		return nil, err
	}
	var stake chain.Stake
	if err := s.with(r.Context(), func(s *service.Service) error {
		stake = stakeOf(s.Authority(), v.Prover)
		return nil
	}); err != nil {
		return nil, err
	}
	if stake == 0 || !s.seats.take(v.Prover) {
		return s.checkAt(s.public, client, r, &v)
	}
	defer func() { s.seats.leave(&v, err) }()
	// Room at this desk goes by stake, or many small seats could fill it with slow uploads.
	client.Source, client.Weight = intake.Source("validator "+v.Prover.String()), float64(stake)
	return s.checkAt(s.validators, client, r, &v)
}

func (s *server) checkAt(desk *proofDesk, client intake.Client, r *http.Request, v *voucher) (awaited, error) {
	metered := desk.waiting.Meter(client, r.Body)
	defer metered.Release()
	seats := s.latest.Load().Log().Rulebook().MostSeats()
	body, err := readBody(metered, maxProofBytes(seats))
	if err != nil {
		return nil, err
	}
	if v != nil {
		v.honored = sha256.Sum256(body) == v.Body
		if !v.honored {
			return nil, api.Refuse(api.CodeBadRequest, "the body is not the one that %s names", remote.ProverHeader)
		}
	}
	if s.latest.Load().Faults.HoldProofs {
		return nil, service.ErrHeld
	}
	if desk.turns.Enter(r.Context(), intake.Client{Source: client.Source}) != nil { // stake buys room, but no more turns
		return nil, errStopping
	}
	leave := sync.OnceFunc(desk.turns.Leave)
	defer leave()
	blocks, err := decodeProof(r.Header.Get("Content-Type"), body, seats)
	if errors.Is(err, errTooLong) {
		return nil, err
	} else if err != nil {
		return nil, api.Refuse(api.CodeBadRequest, "malformed proof: want an array of certificates: %v", err)
	}
	var run []chain.Certificate
	var custodians []anchor.Custodian
	for _, block := range blocks {
		run, custodians = append(run, block.Certificate), block.Custodians
	}
	return s.judge(r.Context(), leave, run, custodians...)
}

// judge checks signatures away from the lock. It leaves the desk before it waits for anything.
func (s *server) judge(ctx context.Context, leave func(), run []chain.Certificate, custodians ...anchor.Custodian) (awaited, error) {
	var checker *anchor.Checker
	if err := s.with(ctx, func(s *service.Service) (err error) {
		checker, err = s.Checker()
		return err
	}); err != nil {
		return nil, err
	}
	proof, refusal := checker.Check(run, custodians...)
	if refusal != nil { // a leader that was cut off may lack what the proof rests on
		leave()
		_, err := s.fresh(ctx)
		return nil, cmp.Or(err, service.ProofRefusal(refusal))
	}
	return begin(ctx, s.shared, func(s *service.Service, done func(remote.Checkpoint, error)) { s.Prove(proof, &run[len(run)-1], done) })
}
