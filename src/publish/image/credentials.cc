#include "publish/image/credentials.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <functional>
#include <string>
#include <vector>

namespace zenith {
namespace {

constexpr size_t kMinTokenLength = 32;

// Over HTTP, many services take a token in place of the user name.
bool HasUrlWithCredential(std::string_view text) {
  constexpr std::string_view kSchemeEnd = "://";
  for (size_t start = 0; (start = text.find(kSchemeEnd)) != std::string_view::npos;) {
    const std::string_view prefix = text.substr(0, start);
    text.remove_prefix(start + kSchemeEnd.size());
    const size_t user_end = text.substr(0, text.find_first_of("/ ")).rfind('@');
    if (user_end == std::string_view::npos) continue;
    const bool has_password = text.substr(0, user_end).find(':') != std::string_view::npos;
    if (has_password || prefix.ends_with("http") || prefix.ends_with("https")) return true;
  }
  return false;
}

struct CredentialPrefix {
  std::string_view text;
  size_t min_token_length = 0;  // After a prefix that ordinary words have too, as hf_cache does.
};

bool HasCredentialPrefix(std::string_view text) {
  // Of GitHub, GitLab, package registries, AWS, Google, Stripe, Slack and model APIs, of an HTTP
  // header, of a JSON Web Token, and of a PEM key.
  constexpr auto kPrefixes = std::to_array<CredentialPrefix>({{"ghp_"},
                                                              {"gho_"},
                                                              {"ghr_"},
                                                              {"ghs_"},
                                                              {"ghu_"},
                                                              {"github_pat_"},
                                                              {"glpat-"},
                                                              {"gldt-"},
                                                              {"glrt-"},
                                                              {"pypi-AgE"},
                                                              {"dckr_pat_"},
                                                              {"npm_", 36},
                                                              {"hf_", 34},
                                                              {"AKIA", 16},
                                                              {"ASIA", 16},
                                                              {"AIza", 35},
                                                              {"sk_live_"},
                                                              {"rk_live_"},
                                                              {"xoxb-"},
                                                              {"xoxp-"},
                                                              {"sk-", 32},
                                                              {"Bearer "},
                                                              {"Authorization: Basic "},
                                                              {"eyJ", 16},
                                                              {"PRIVATE KEY-----"},
                                                              {"PRIVATE KEY BLOCK-----"}});
  const auto is_token_character = [](char c) {
    return absl::ascii_isalnum(c) || c == '_' || c == '-';
  };
  for (const auto& [prefix, min_token_length] : kPrefixes) {
    for (size_t start = 0; (start = text.find(prefix, start)) != std::string_view::npos; ++start) {
      const std::string_view token = text.substr(start + prefix.size(), min_token_length);
      if ((start == 0 || !absl::ascii_isalnum(text[start - 1])) &&
          token.size() == min_token_length && std::ranges::all_of(token, is_token_character)) {
        return true;
      }
    }
  }
  return false;
}

// As in -Ddb.password=VALUE, --token=VALUE, ?password=VALUE or ODBC's ;PWD = VALUE.
bool HasCredentialAssignment(std::string_view text) {
  const std::vector<std::string> words = absl::StrSplit(
      absl::StrReplaceAll(std::string(text), {{" =", "="}}), absl::ByAnyChar(" \t\n&;?,"));
  return std::ranges::any_of(words, [](std::string_view word) {
    const size_t separator = word.rfind('=');
    return separator != std::string_view::npos && IsCredentialName(word.substr(0, separator));
  });
}

std::vector<std::string> SplitName(std::string_view name) {
  return absl::StrSplit(absl::AsciiStrToUpper(std::string(name)),
                        absl::ByAnyChar("_-./:= 0123456789"));
}

bool IsChecksumName(std::string_view name) {
  constexpr auto kWords = std::to_array<std::string_view>(
      {"CHECKSUM", "COMMIT", "DIGEST", "FINGERPRINT", "GIT", "GPG", "HASH", "ID", "MD", "REF",
       "REV", "REVISION", "SHA", "SHASUM", "SUM", "UUID", "VCS", "VERSION"});
  return std::ranges::any_of(
      SplitName(name), [&](std::string_view word) { return std::ranges::count(kWords, word) > 0; });
}

// A name such as RunIISummer20UL18MiniAODv2 consists largely of words: three or more letters with
// a vowel, of which only the first may be a capital.
bool IsRandomText(std::string_view text) {
  constexpr size_t kMinLength = 20;
  size_t word_letter_count = 0;
  for (size_t start = 0, end = 0; start < text.size(); start = end) {
    end = start + 1;
    const auto continues_run =
        absl::ascii_isdigit(text[start]) ? absl::ascii_isdigit : absl::ascii_islower;
    if (!absl::ascii_isalnum(text[start])) continue;
    while (end < text.size() && continues_run(text[end])) ++end;
    const std::string_view run = text.substr(start, end - start);
    if (run.size() >= 3 && run.find_first_of("aeiouAEIOU") != std::string_view::npos)
      word_letter_count += run.size();
  }
  const auto separator_count =
      static_cast<size_t>(std::ranges::count_if(text, std::not_fn(absl::ascii_isalnum)));
  const auto upper_count = static_cast<size_t>(std::ranges::count_if(text, absl::ascii_isupper));
  const auto lower_count = static_cast<size_t>(std::ranges::count_if(text, absl::ascii_islower));
  const size_t rarer_case_count = std::min(upper_count, lower_count);
  if (text.size() < kMinLength || rarer_case_count == 0 || 8 * separator_count > text.size())
    return false;
  // Random letters form some words by chance, but no long name has this many capitals.
  return 5 * word_letter_count <= 2 * text.size() ||
         (text.size() >= kMinTokenLength && separator_count == 0 &&
          3 * rarer_case_count >= std::max(upper_count, lower_count));
}

}  // namespace

bool IsCredentialName(std::string_view name) {
  // The fingerprints in many official images.
  constexpr auto kPublicNames = std::to_array<std::string_view>({"GPG_KEY", "GPG_KEYS"});
  constexpr auto kWords = std::to_array<std::string_view>(
      {"AUTH", "AUTHORIZATION", "COOKIE", "CREDS", "KEY", "KEYS", "PASS", "PAT", "PW", "PWD"});
  constexpr auto kWordSuffixes = std::to_array<std::string_view>(
      {"ACCESSKEY", "APIKEY", "CREDENTIAL", "CREDENTIALS", "PASSPHRASE", "PASSWD", "PASSWORD",
       "PRIVATEKEY", "SECRET", "SECRETKEY", "SECRETS", "TOKEN"});
  if (std::ranges::count(kPublicNames, name) > 0) return false;
  return std::ranges::any_of(SplitName(name), [&](std::string_view word) {
    return std::ranges::count(kWords, word) > 0 ||
           std::ranges::any_of(kWordSuffixes, [&](auto suffix) { return word.ends_with(suffix); });
  });
}

bool MayBeGeneratedToken(std::string_view name, std::string_view value) {
  const auto is_suspect = [&](std::string_view word) {
    if (word.size() < kMinTokenLength || !std::ranges::all_of(word, absl::ascii_isxdigit))
      return IsRandomText(word);
    // Paths and URLs often name a commit or a SHA-256 digest.
    const bool is_hash_in_path =
        (word.size() == 40 || word.size() == 64) && value.find('/') != std::string_view::npos;
    return !IsChecksumName(name) && !is_hash_in_path;
  };
  // Base64 has the characters +, /, - and _, which also separate a token from its prefix.
  const auto has_suspect_word = [&](const char* separators) {
    const std::vector<std::string> words =
        absl::StrSplit(std::string(value), absl::ByAnyChar(separators));
    return std::ranges::any_of(words, is_suspect);
  };
  return has_suspect_word(" \t\n\"'=:,;&?.@") || has_suspect_word(" \t\n\"'=:,;&?.@+/-_");
}

bool HasCredentialSyntax(std::string_view text) {
  return HasCredentialPrefix(text) || HasUrlWithCredential(text) || HasCredentialAssignment(text);
}

}  // namespace zenith
