# A valid contract of many short functions was refused

**How it showed.** A contract of 100 short functions kept every limit of the guide, and `deploy` refused it. Padded with `nop`, it was deployed.

**Cause.** The ledger used wasmi's strict limits, of which one asks for 40 bytes a function on average. wasmi offers those limits only together.

**Fix.** The ledger's own validation now has the other limits, with the same numbers, and the guide lists them. In place of the average, a module may have 256 functions and one more for each 8 bytes.

**Why a limit stays.** A deployment is priced by its length. In a debug build, 9,999 empty functions took 10.4 ms to compile, or 4.2 ns for each unit of fuel, where the costliest other module took 2.4. At 8 bytes a function that halves.

**Cost.** An earlier release's block in which such a deployment failed now has another result, so `upgrade --check` asks for a snapshot after it.

**Tests.** `a_contract_of_many_short_functions_is_deployed` and `a_module_may_have_exactly_its_limit_of_each_item`.
