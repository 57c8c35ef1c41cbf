// Package lanes checks Ed25519 signatures eight at a time, in the lanes of
// AVX2 or AVX-512. It follows ZIP-215, so it gives curve25519-voi's answer on
// every input: a claim is good if its key A and its R decode, s is under the
// group's order ℓ, and 8·(R + h·A - s·B) is the identity, where B is the base point
// and h is the hash of R, A and the digest.
//
// A batch is good if the sum of those points is the identity, each with a secret
// random weight z of 127 bits. A batch with a forgery passes once in 2¹²⁷ tries.
// batch.go prepares the terms, buckets.go sums them, search.go cuts up a batch that
// fails, and single.go checks claims one to a lane.
//
// Nothing here takes constant time, so no secret key may enter.
//
// The assembly comes from asmgen/ed25519, which also proves the bounds on its limbs.
// journal/signatures-in-lanes.md has the measurements behind the design.
package lanes

//go:generate sh -c "go -C ../../../asmgen run ./ed25519 >kernels_amd64.s"
