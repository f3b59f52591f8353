# A second `fleet up --copies 3` never served

**Found.** By an independent test of the operator's tools. All members waited for a primary.

**Cause.** Each run chose new ports, but a member is known by its address.

**Fix.** `host-N.port` keeps each member's port. A conflicting `--first-port`, or a member's directory without that file, is
refused at once.

**Test.** `test_second_fleet_up_serves_the_pages_of_its_group` in `tests/e2e/test_fleet_groups.py`.
