#include "format/profile.h"

#include <algorithm>
#include <array>

#include "format/entry.h"
#include "format/path.h"

namespace zenith {
namespace {

constexpr std::string_view kHeaderPrefix = "zenith-profile ";
constexpr std::string_view kVersion = "1";
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr size_t kMaxLineBytes = 64 * kKiB;
// By StepKind. A reader that knows only reads skips the other steps as comments.
constexpr std::array<std::string_view, 4> kStepKeywords = {"", "#lookup", "#absent", "#list"};

// Removes and returns the text before the first `separator`, or all of it.
std::string_view TakeField(std::string_view& text, char separator) {
  const std::string_view field = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), field.size() + 1));
  return field;
}

// Returns std::nullopt if `line`, which starts with '#', is a comment.
std::optional<ProfileStep> DecodeMetadataStep(std::string_view line) {
  const auto keyword = std::ranges::find(kStepKeywords, TakeField(line, ' '));
  if (keyword == kStepKeywords.end()) return std::nullopt;
  const auto kind = static_cast<StepKind>(keyword - kStepKeywords.begin());
  if (kind == StepKind::kListing && line == ".") return ProfileStep{.kind = kind};
  std::optional<std::string> path = PercentDecode(line);
  if (!path || !IsValidStepPath(*path)) return std::nullopt;
  return ProfileStep{.path = *std::move(path), .kind = kind};
}

std::string EncodeStep(const ProfileStep& step) {
  const std::string path = step.path.empty() ? "." : PercentEncode(step.path);
  if (step.kind == StepKind::kRead) {
    return fmt::format("{} {} {} {}\n", step.offset, step.length, step.file_size, path);
  }
  return fmt::format("{} {}\n", kStepKeywords.at(static_cast<size_t>(step.kind)), path);
}

StatusOr<ProfileStep> DecodeRange(std::string_view line) {
  if (line.size() > kMaxLineBytes) return DataLossError("longer than {} bytes", kMaxLineBytes);
  std::array<uint64_t, 3> numbers{};
  for (uint64_t& number : numbers) {
    const std::optional<uint64_t> parsed = ParseUint64(TakeField(line, ' '));
    if (!parsed || *parsed > kMaxFileBytes)
      return DataLossError("expected OFFSET LENGTH SIZE PATH");
    number = *parsed;
  }
  const auto [offset, length, file_size] = numbers;
  if (length == 0 || offset + length > file_size) {
    return DataLossError("offset {} and length {} do not fit size {}", offset, length, file_size);
  }
  std::optional<std::string> path = PercentDecode(line);
  if (!path || !IsValidStepPath(*path)) return DataLossError("invalid path {}", Quote(line));
  return ProfileStep{*std::move(path), file_size, offset, length};
}

}  // namespace

bool IsValidStepPath(std::string_view path) {
  while (path.starts_with("../")) path.remove_prefix(3);
  return std::ranges::all_of(SplitText(path, '/'), IsValidName);
}

std::string EncodeProfile(const Profile& profile) {
  std::string text = fmt::format("{}{}\n", kHeaderPrefix, kVersion);
  for (size_t index = 0; index < std::min(profile.size(), kMaxProfileSteps); ++index) {
    const std::string line = EncodeStep(profile[index]);
    if (text.size() + line.size() > kMaxProfileBytes) break;
    if (line.size() <= kMaxLineBytes) text += line;
  }
  return text;
}

StatusOr<Profile> DecodeProfile(std::string_view text) {
  Profile profile;
  ZENITH_RETURN_IF_ERROR(
      VisitProfileSteps(text, [&](ProfileStep step) { profile.push_back(std::move(step)); }));
  return profile;
}

Status VisitProfileSteps(std::string_view text, absl::FunctionRef<void(ProfileStep)> visit) {
  if (text.size() > kMaxProfileBytes) {
    return DataLossError("profile of {} bytes exceeds {}", text.size(), kMaxProfileBytes);
  }
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  size_t step_count = 0;
  bool has_header = false;
  for (size_t line_number = 1; !text.empty(); ++line_number) {
    std::string_view line = TakeField(text, '\n');
    line = line.substr(0, line.find_last_not_of(" \t\r") + 1);  // Paths encode their spaces.
    if (line.empty()) continue;
    if (line.starts_with('#')) {
      std::optional<ProfileStep> step = DecodeMetadataStep(line);
      if (step && line.size() <= kMaxLineBytes && step_count < kMaxProfileSteps) {
        ++step_count;
        visit(*std::move(step));
      }
      continue;
    }
    if (line.starts_with(kHeaderPrefix)) {
      // The header may repeat, so that concatenated profiles are a profile.
      line.remove_prefix(kHeaderPrefix.size());
      if (line != kVersion) {
        return UnimplementedError("profile version {} is not supported", Quote(line.substr(0, 20)));
      }
      has_header = true;
      continue;
    }
    if (!has_header) break;
    if (step_count++ == kMaxProfileSteps) {
      return DataLossError("profile has more than {} steps", kMaxProfileSteps);
    }
    StatusOr<ProfileStep> range = DecodeRange(line);
    if (!range.ok()) return AddContext(range.status(), fmt::format("line {}", line_number));
    visit(*std::move(range));
  }
  if (!has_header)
    return DataLossError("not a profile: expected \"{}{}\"", kHeaderPrefix, kVersion);
  return OkStatus();
}

}  // namespace zenith
