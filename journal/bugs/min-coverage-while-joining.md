# A changed `min_coverage` was ignored while a bank had not joined

**Found by** the independent test of the operator's tools.

**Symptom.** With `min_coverage` raised to 1.0 and a fourth bank listed but not started, a search succeeded with two of three members.

**Cause.** The leader updated `required` only when every listed site was a member, and gateways took the minimum from the record alone.

**Fix.** `required` follows the setting and the current members. A gateway also applies its own setting if that is higher, as
it already did for searches with a site filter. A raised minimum thus needs no coordinator.

**Cost.** A lowered minimum applies at a gateway only once both it and the coordinator have the new setting.

**Tests.** `test_changed_min_coverage_applies_while_a_listed_site_has_not_joined` in `tests/coordinator/test_coordinator.py`,
and `test_gateway_applies_its_minimum_before_the_record_has_it` in `tests/search/test_engine.py`.
