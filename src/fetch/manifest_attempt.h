// Finds the hop that is at fault if a manifest fails verification.
#pragma once

#include <map>

#include "fetch/fetcher.h"

namespace zenith {

// One replica's manifest, requested on one route after the other. A transfer cannot verify a
// manifest, so it takes any reply, such as the page of a login portal, for a success. Does no I/O.
class ManifestAttempt {
 public:
  explicit ManifestAttempt(ManifestRequest request) : request_(std::move(request)) {}

  ManifestRequest& request() { return request_; }
  const ManifestRequest& request() const { return request_; }

  // The reply through `proxy` has failed verification. Returns true if request() is now a further
  // one: first past the caches, and then on each other route. Otherwise demotes the replica.
  bool RecordRejection(SourceSelector& sources, int proxy, const Status& error);
  // The reply through `proxy` is verified. Demotes each other proxy whose reply was not.
  void RecordSuccess(SourceSelector& sources, int proxy) const;

 private:
  ManifestRequest request_;
  std::map<int, Status> errors_by_proxy_;
};

}  // namespace zenith
