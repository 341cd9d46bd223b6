// A repository's manifest as the trust anchor for the manifests and epoch offers that follow it.
#pragma once

#include "format/trust.h"
#include "replica/repository.h"

namespace zenith {

// Verifies `head` through `loader`, and adds the rotation that RecordLostRotation has stored.
StatusOr<VerifiedManifest> VerifyHeadManifest(const Repository& repository,
                                              const RepositoryHead& head,
                                              const PublicKey& trusted_root,
                                              const ObjectLoader& loader);

// Durably stores the lost_rotation_chain of `verified`, or removes the record if that is empty.
Status RecordLostRotation(const Repository& repository, const VerifiedManifest& verified);

}  // namespace zenith
