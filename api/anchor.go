package api

// The error codes that the anchor adds to those of a node's API.
const (
	CodeUnauthorized    Code = "unauthorized"
	CodeBadRegistration Code = "bad_registration"
	CodeWrongNonce      Code = "wrong_nonce"
	CodeBadProof        Code = "bad_proof"
	CodeWrongFork       Code = "wrong_fork"
	CodeProofsHeld      Code = "proofs_held"
	CodeOtherHistory    Code = "other_history"
	CodeAheadOfLog      Code = "ahead_of_log"
	CodeBadWithdrawal   Code = "bad_withdrawal"
	CodeBadDeposit      Code = "bad_deposit"
	CodeDepositConflict Code = "deposit_conflict"
	CodeDepositTooOld   Code = "deposit_too_old"
	CodeChainOpen       Code = "chain_open"
	CodeEscrowClosed    Code = "escrow_closed"
)
