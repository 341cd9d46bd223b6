# An unsupported CSI capability got the wrong code

**Found.** By a model that compared the code with the CSI specification.

**Symptom.** A block volume or an unsupported mount flag got `INVALID_ARGUMENT`.

**Cause.** One check covered both an absent capability and an unsupported one.

**Fix.** An unsupported one gets `FAILED_PRECONDITION`.

**Tests.** `test_bad_request_names_its_cause_and_creates_nothing`.
