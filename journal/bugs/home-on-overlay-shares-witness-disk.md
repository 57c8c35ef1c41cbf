# A witness passes for apart from a home that is on an overlay of its volume

**Found by** a model that tried to break the fixes on the real programs.

**How it showed.** The validator voted with both on one volume.

**Cause.** [The first fix](witness-on-overlay-of-same-disk.md) looked only at the witness's side.

**Fix.** An overlay gives the size of the volume that it writes to, so a witness on a volume of just that size is refused.

**Cost.** A second volume of exactly the same size is refused too.

**Test.** `TestTheVolumeThatAHomesOverlayWritesToIsNotApart`.
