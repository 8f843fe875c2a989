#include "server/exporter/io/credential_sources.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <absl/time/clock.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/file.h"
#include "server/exporter/io/shell_command.h"

namespace haul::exporter {
namespace {

constexpr std::size_t kMaxCredentialsSize = kMebibyte;
constexpr std::size_t kMaxSecretFileSize = 16 * kKibibyte;

Expected<LoadedCredentials> parse_credentials_file(const std::string& text,
                                                   const std::string& profile) {
  std::map<std::string, std::string> values;
  bool is_in_profile = false;
  std::size_t line_number = 0;
  for (absl::string_view line : absl::StrSplit(absl::StripPrefix(text, "\uFEFF"), '\n')) {
    ++line_number;
    line = absl::StripAsciiWhitespace(line);
    if (line.empty() || line.front() == '#' || line.front() == ';') continue;
    const bool is_section = absl::ConsumePrefix(&line, "[");
    const std::size_t name_end = line.find(is_section ? ']' : '=');
    if (name_end == absl::string_view::npos) {
      return make_error(ErrorCause::kInvalidArgument, "line {}: expected [PROFILE] or KEY = VALUE",
                        line_number);
    }
    const absl::string_view name = absl::StripAsciiWhitespace(line.substr(0, name_end));
    if (is_section) {
      is_in_profile = name == profile;
    } else if (is_in_profile) {
      values[absl::AsciiStrToLower(name)] =
          std::string(absl::StripAsciiWhitespace(line.substr(name_end + 1)));
    }
  }
  return LoadedCredentials{
      {values["aws_access_key_id"], values["aws_secret_access_key"], values["aws_session_token"]}};
}

Expected<LoadedCredentials> parse_process_output(const std::string& text) {
  nlohmann::json output = nlohmann::json::parse(text, nullptr, false);
  if (!output.is_object() || output["Version"] != 1) {
    return make_error(ErrorCause::kInvalidArgument, "expected a JSON object with \"Version\": 1");
  }
  const auto get_text = [&](const char* key) {
    return output[key].is_string() ? output[key].get<std::string>() : "";
  };
  LoadedCredentials loaded{
      {get_text("AccessKeyId"), get_text("SecretAccessKey"), get_text("SessionToken")}};
  if (output["Expiration"].is_null()) return loaded;
  absl::Time expiration;
  if (!absl::ParseTime(absl::RFC3339_full, get_text("Expiration"), &expiration, nullptr)) {
    return make_error(ErrorCause::kInvalidArgument, "\"Expiration\" is not an RFC 3339 time");
  }
  loaded.lifetime = absl::ToChronoNanoseconds(
      std::clamp(expiration - absl::Now(), absl::ZeroDuration(), absl::Hours(24 * 365)));
  return loaded;
}

Expected<LoadedCredentials> load_secrets(const CredentialSecrets& secrets) {
  const Expected<std::string> access_key_id = load_secret(secrets.access_key_id);
  const Expected<std::string> secret_access_key = load_secret(secrets.secret_access_key);
  const Expected<std::string> session_token = load_secret(secrets.session_token);
  HAUL_TRY(access_key_id);
  HAUL_TRY(secret_access_key);
  HAUL_TRY(session_token);
  return LoadedCredentials{{*access_key_id, *secret_access_key, *session_token}};
}

Expected<LoadedCredentials> check_loaded(const Expected<LoadedCredentials>& loaded,
                                         const std::string& source_name) {
  const Expected<> result = loaded.and_then(
      [](const LoadedCredentials& value) { return validate_credentials(value.credentials); });
  if (result) return loaded;
  return make_error(ErrorCause::kUnavailable, "no S3 credentials from {}: {}", source_name,
                    result.error().message);
}

}  // namespace

Expected<std::string> load_secret(const Secret& secret) {
  const Expected<std::string> text =
      secret.path.empty() ? secret.value : read_file(secret.path, kMaxSecretFileSize);
  HAUL_TRY(text);
  std::string value(absl::StripAsciiWhitespace(absl::StripPrefix(*text, "\uFEFF")));
  if (std::ranges::all_of(value, absl::ascii_isgraph)) return value;
  return make_error(ErrorCause::kInvalidArgument, "expected one word of printable ASCII");
}

Expected<> validate_credentials(const S3Credentials& credentials) {
  if (credentials.access_key_id.empty() || credentials.secret_access_key.empty()) {
    return make_error(ErrorCause::kInvalidArgument, "the {} is missing",
                      credentials.access_key_id.empty() ? "access key id" : "secret access key");
  }
  if (!std::ranges::all_of(
          credentials.access_key_id + credentials.secret_access_key + credentials.session_token,
          absl::ascii_isgraph)) {
    return make_error(ErrorCause::kInvalidArgument,
                      "each credential must be one word of printable ASCII");
  }
  return {};
}

Expected<LoadedCredentials> load_credentials(const CredentialSource& source, Duration timeout) {
  if (const auto* secrets = std::get_if<CredentialSecrets>(&source)) {
    return check_loaded(load_secrets(*secrets), "the `_file` settings of [export.s3]");
  }
  if (const auto* file = std::get_if<CredentialsFile>(&source)) {
    const auto parse = [&](const std::string& text) {
      return parse_credentials_file(text, file->profile);
    };
    return check_loaded(read_file(file->path, kMaxCredentialsSize).and_then(parse),
                        fmt::format("profile '{}' of {}", file->profile, file->path.native()));
  }
  if (const auto* process = std::get_if<CredentialProcess>(&source)) {
    return check_loaded(run_shell_command(process->command, timeout, kMaxCredentialsSize)
                            .and_then(parse_process_output),
                        "credential_process");
  }
  return LoadedCredentials{std::get<S3Credentials>(source)};
}

}  // namespace haul::exporter
