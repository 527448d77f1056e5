# governors-44: `committee show FILE` listed approvals that it had not verified

**How it showed.** After a proposal's asset was changed in the file, the command still named two members as its approvers.

**Who found it.** A tester of the operator's tools.

**Cause.** Only `approve` verified the approvals.

**Fix.** `show` drops the invalid ones in the same way.

**Test.** `testing/regressions/governors/unverified_approvals.py`, which failed before.

**Cost.** One signature check for each approval.
