#include "origin/signing_keys.h"

#include "base/testing/status_matchers.h"
#include "base/testing/temporary_directory.h"

namespace zenith {
namespace {

TEST(SigningKeysTest, RefusalNamesTheFileThatCannotBeRead) {
  const TemporaryDirectory directory;
  SigningKeys keys({directory.GetPath("absent.key")});
  EXPECT_THAT(keys.SelectKey({.signing_keys = {PrivateKey::Generate().public_key()}}),
              HasError(StatusCode::kFailedPrecondition, "absent.key"));
}

}  // namespace
}  // namespace zenith
