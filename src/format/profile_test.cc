#include "format/profile.h"

#include "base/testing/golden.h"
#include "base/testing/status_matchers.h"

namespace zenith {
namespace {

const Profile kProfile = {{"bin/python", 5'000'000'000, 4'500'000'000, 131072},
                          {"lib/a b\n\xff%.so", 10, 0, 10},
                          {"../../compiler/libc.so", 4097, 4096, 1}};

TEST(ProfileTest, DecodesTheGoldenFile) {
  const std::string golden = LoadGoldenFile("profile", EncodeProfile(kProfile));
  EXPECT_EQ(DecodeProfile(golden).value(), kProfile);
  EXPECT_EQ(EncodeProfile(kProfile), golden);
}

TEST(ProfileTest, AcceptsEditedAndConcatenatedText) {
  EXPECT_EQ(DecodeProfile("\xEF\xBB\xBFzenith-profile 1 \r\n# note\r\n \r\n0 1 2 a b\t\r\n"
                          "zenith-profile 1\n1 1 2 c")
                .value(),
            (Profile{{"a b", 2, 0, 1}, {"c", 2, 1, 1}}));
}

TEST(ProfileTest, KeepsMetadataStepsInLinesThatLookLikeComments) {
  const Profile profile = {{.kind = StepKind::kListing},
                           {.path = "a b", .kind = StepKind::kAbsent},
                           {"c", 2, 0, 1},
                           {.path = "../d", .kind = StepKind::kLookup}};
  const std::string text = "zenith-profile 1\n#list .\n#absent a%20b\n0 1 2 c\n#lookup ../d\n";
  EXPECT_EQ(EncodeProfile(profile), text);
  EXPECT_EQ(DecodeProfile(text + "# list x\n#listing x\n").value(), profile);
}

TEST(ProfileTest, NamesTheLineOfAMalformedRange) {
  for (const char* line : {"0 1 2", "0 0 2 a", "2 1 2 a", "-1 1 2 a", "0 1 2 /a", "0 1 2 a/../b",
                           "0 1 2 a//b", "0 1 2 %zz", "0 1 2 ..", "18446744073709551615 2 2 a"}) {
    EXPECT_THAT(DecodeProfile(std::string("zenith-profile 1\n") + line),
                HasError(StatusCode::kDataLoss, "line 2"))
        << line;
  }
}

TEST(ProfileTest, RefusesOtherFilesAndVersions) {
  EXPECT_THAT(DecodeProfile(""), HasError(StatusCode::kDataLoss, "not a profile"));
  EXPECT_THAT(DecodeProfile("0 1 2 a\n"), HasError(StatusCode::kDataLoss, "not a profile"));
  EXPECT_THAT(DecodeProfile("zenith-profile 2\n"), HasError(StatusCode::kUnimplemented, "version"));
}

TEST(ProfileTest, EncodingStaysWithinTheLimits) {
  const Profile profile(kMaxProfileSteps + 1, {"a", 1, 0, 1});
  EXPECT_EQ(DecodeProfile(EncodeProfile(profile)).value().size(), kMaxProfileSteps);
}

}  // namespace
}  // namespace zenith
