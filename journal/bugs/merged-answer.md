# A missing notice, and a rounded minimum coverage

Found by the independent test of topologies.

**Symptom.** `not_grouped` omitted a site that had only identifier hits. With 10 of 11 sites, `min_coverage=10/11` got 503.

**Cause.** The notice read only `hits`. The required count came from the decimal spelling, which exceeds 10/11.

**Fix.** The notice reads both lists. The count is the lowest whose reported fraction reaches the minimum.

**Result.** The reproduction and its control pass.

**Cost and limits.** None.

**Test.** The last two tests of `tests/search/test_engine.py`.
