# Two refusals as `overloaded` had no `retry_after_ms`

**Found by.** A tester, which was a model, by reading.

**How it showed.** A post of over 256 old payments to an archive had none.

**Cause.** Only the pool's refusals set it.

**Fix.** That refusal and a full history's now say one second.

**Cost.** None.

**Test.** `TestAnArchiveSettlesAPaymentThatIsPostedAgain`, whose new check failed first.
