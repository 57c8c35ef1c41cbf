package httpapi

import "time"

// slowSigner is a hundred times what a signature takes within a site, and a whole block at their fastest.
const slowSigner = 100 * time.Millisecond

// A SignerStatus is how a node's calls to its signer fare.
type SignerStatus struct {
	TakesMS float64 `json:"takes_ms"`
	// Standby says that another node is the validator, and that this one follows the chain.
	Standby bool `json:"standby"`
	// Failure is that of the last call.
	Failure string `json:"failure,omitempty"`
}

// SetSigner notes how long a signature takes, and why the last call failed, if it did.
func (c *Contact) SetSigner(takes time.Duration, standby bool, failure error) {
	status := &SignerStatus{TakesMS: float64(takes.Microseconds()) / 1000, Standby: standby}
	if failure != nil {
		status.Failure = failure.Error()
	}
	c.signer.Store(status)
}

// Signer returns nil for a node that has its own key.
func (c *Contact) Signer() *SignerStatus { return c.signer.Load() }

func (o *Overview) judgeSigner(v verdict) {
	if s := o.Signer; s != nil {
		effect := "does not vote and opens no links"
		if s.Standby {
			effect = "could not take over"
		}
		v.warn(s.Failure != "", "signer_down", "The node can't use its signer, so it %s: %s.", effect, s.Failure)
		v.warn(s.Failure == "" && s.TakesMS >= float64(slowSigner.Milliseconds()), "signer_slow",
			"The signer takes %.0f ms for a signature, which makes this validator's votes late.", s.TakesMS)
	}
}

// StandsBy reports that another node has this one's key in use.
func (o *Overview) StandsBy() bool { return o.Signer != nil && o.Signer.Standby }
