# Expired rivals kept a new one out

**Found by** a tester, a model, from reading. A unit test showed it.

**Cause.** A node holds eight payments for one nonce. It looked for expired ones only when a sender's first had expired, so eight short-lived rivals in the middle of a chain refused every later one until the chain got there.

**Fix.** Only live rivals count, and a new one clears out the expired.

**Test.** `TestExpiredRivalsLeaveRoomForNewOnes`.
