package server

import (
	"encoding/json"
	"net/http"
	"strconv"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/service"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

const (
	escrowPath = "/v1/escrow"
	claimsPath = "/v1/claims"
	forcePath  = "/v1/withdrawals"
	payOutPath = "/v1/payouts/claims"
	// maxClaimBytes is over twice the proof of an account among a billion.
	maxClaimBytes = 16 << 10
	// maxForceBytes adds two paths in the trie of records, and eight passkeys' signatures.
	maxForceBytes = 96 << 10
	maxMovements  = 1000
)

func (s *server) getEscrow(r *http.Request) (any, error) {
	return lookUp(r.Context(), s.shared, (*service.Desk).Escrow)
}

func (s *server) getMovements(r *http.Request) (any, error) {
	q := query{request: r}
	from, limit := q.number("from", 0), min(q.number("limit", maxMovements), maxMovements)
	if q.err != nil {
		return nil, q.err
	}
	return lookUp(r.Context(), s.shared, func(d *service.Desk) (api.Movements, error) { return d.Movements(from, limit) })
}

func (s *server) postDeposit(r *http.Request) (any, error) {
	deposit, err := readDeposit(r)
	if err != nil {
		return nil, err
	}
	instruction, err := authority.CheckDeposit(deposit)
	if err == nil {
		_, err = s.instruct(r, instruction)
	}
	return api.Deposited{Deposit: deposit, Payment: deposit.PaymentID(s.chainID)}, err
}

// readDeposit takes numbers with or without quotes, as a node does, and checks the address as a person gave it.
func readDeposit(r *http.Request) (d api.Deposit, err error) {
	given := struct {
		ID, To            string
		Amount, Reference json.Number
		Placed            uint64
	}{Reference: "0"}
	if err := readJSON(r, maxRequestBytes, "deposit", &given); err != nil {
		return d, err
	}
	d.ID, d.Placed = given.ID, given.Placed
	if d.To, err = keys.ParseAddressAsRead(given.To); err != nil {
		return d, api.Refuse(api.CodeBadDeposit, "to: %v", err)
	} else if !keys.HasChecksum(given.To, d.To) && r.URL.Query().Get("as_read") != "true" {
		// It is no bad_deposit, since a copy with the checksum may have been credited.
		return d, api.Refuse(api.CodeBadRequest, "to: %v; give its checksum, or check every digit and add ?as_read=true", keys.ErrNoChecksum)
	}
	const want = "%s must be a whole number up to 2^64-1 in decimal digits, not %.40q"
	if d.Amount, err = strconv.ParseUint(string(given.Amount), 10, 64); err != nil {
		return d, api.Refuse(api.CodeBadDeposit, want, "amount", given.Amount)
	}
	if d.Reference, err = strconv.ParseUint(string(given.Reference), 10, 64); err != nil {
		return d, api.Refuse(api.CodeBadDeposit, want, "reference", given.Reference)
	}
	return d, nil
}

func (s *server) postClaim(r *http.Request) (any, error) {
	proof := new(chain.ExitProof)
	if err := readJSON(r, maxClaimBytes, "proof of an exit", proof); err != nil {
		return nil, err
	}
	instruction, err := authority.CheckClaim(proof)
	if err != nil {
		return nil, err
	}
	return s.instruct(r, instruction)
}

func (s *server) postWithdrawal(r *http.Request) (any, error) {
	force := new(tx.Force)
	if err := readJSON(r, maxForceBytes, "forced withdrawal", force); err != nil {
		return nil, err
	}
	instruction, err := authority.CheckForce(s.chainID, s.cfg.verifier, force)
	if err != nil {
		return nil, err
	}
	posted, err := s.instruct(r, instruction)
	return api.Forced{Movement: posted.Movement}, err
}

func (s *server) instruct(r *http.Request, i authority.Instruction) (api.Claimed, error) {
	return call(r.Context(), s.shared, func(s *service.Service, done func(api.Claimed, error)) { s.Desk().Instruct(i, done) })
}

func escrowGauges(log *anchor.Log, now chain.Time, gauge func(name, help string, value float64)) {
	escrow := log.Escrow()
	gauge("escrow_balance", "The money in the escrow, or 0 until it opens.", float64(escrow.Supply().Total))
	gauge("escrow_unsettled", "The deposits and claims that are not yet final in the ledger.", float64(escrow.Supply().Movements-escrow.Settled))
	gauge("standstill_seconds", "How long money has stood still, of the close_after at which the chain closes.", float64(log.Standstill().LastedMS)/1000)
	gauge("closed", "1 once the chain has closed.", map[bool]float64{true: 1}[log.Closing() != nil])
	gauge("escrow_outflow_room", "How much more the cap lets out now.", float64(escrow.Outflow.Room(log.Rules().MaxOutflow, now)))
}
