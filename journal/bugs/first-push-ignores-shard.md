# A proxy's first push could ignore its shard

**Found** by one failure of `test_siblings_start_at_the_first_request_for_a_bundle` on a loaded machine, in which two proxies pushed 5.1 MB of a release of 3.6.

**Cause.** A mount tells each proxy its shard in a request for which it does not wait. Its request for a bundle, or a sibling's copy of that, could arrive first. A proxy without a shard owns every object.

**Fix.** Both requests carry the shard themselves.

**Test.** That test's new case, which sends only the request for the bundle.
