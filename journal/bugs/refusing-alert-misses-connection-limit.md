# No alert showed a node at its limit of connections

**Found by** a tester, a model, on real processes.

**How it showed.** About 1,500 calls got 429 in 35 s, and `KestrelRefusingClients` was not even pending.

**Cause.** The rule counted only calls that reached a route, and that limit refuses them earlier.

**Fix.** The rule also reads `kestrel_api_refusals_total`.

**Cost.** None. **Test.** "calls that are refused before any route raise one alert", in `deploy/alerts_test.yml`.
