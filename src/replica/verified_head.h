// A repository's manifest as the trust anchor for the manifests and epoch offers that follow it.
#pragma once

#include "format/trust.h"
#include "replica/repository.h"

namespace zenith {

// Verifies `head` through `loader`, and adds the key changes that RecordLostKeyChanges has stored.
StatusOr<VerifiedManifest> VerifyHeadManifest(const Repository& repository,
                                              const RepositoryHead& head,
                                              const PublicKey& trusted_root,
                                              const ObjectLoader& loader);

// Durably stores the lost key changes of `verified`, or removes the record if it has none.
Status RecordLostKeyChanges(const Repository& repository, const VerifiedManifest& verified);

}  // namespace zenith
