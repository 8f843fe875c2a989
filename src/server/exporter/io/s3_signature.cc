#include "server/exporter/io/s3_signature.h"

#include <absl/strings/ascii.h>
#include <curl/curl.h>
#include <fmt/format.h>
#include <openssl/hmac.h>

#include <map>
#include <memory>

namespace haul::exporter {
namespace {

Sha256Digest compute_signature_hmac(Bytes key, std::string_view message) {
  Sha256Digest digest{};
  HAUL_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), to_bytes(message).data(),
                  message.size(), digest.data(), nullptr) != nullptr);
  return digest;
}

// Empty if `url` lacks it.
std::string get_url_part(CURLU* url, CURLUPart part) {
  char* text = nullptr;
  curl_url_get(url, part, &text, CURLU_NO_DEFAULT_PORT);
  const std::unique_ptr<char, decltype(&curl_free)> owner(text, curl_free);
  return text == nullptr ? "" : text;
}

}  // namespace

std::vector<std::string> sign_headers(const HttpRequest& request, absl::Time now) {
  HAUL_CHECK(request.signer.has_value());
  const RequestSigner& signer = *request.signer;
  // The transfer reports an invalid URL.
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> url(curl_url(), curl_url_cleanup);
  curl_url_set(url.get(), CURLUPART_URL, request.url.c_str(), CURLU_GUESS_SCHEME);
  const std::string port = get_url_part(url.get(), CURLUPART_PORT);
  const std::string time = absl::FormatTime("%Y%m%dT%H%M%SZ", now, absl::UTCTimeZone());
  std::vector<std::string> headers = request.headers;
  headers.push_back(fmt::format("Host: {}{}{}", get_url_part(url.get(), CURLUPART_HOST),
                                port.empty() ? "" : ":", port));
  headers.push_back("x-amz-date: " + time);

  std::map<std::string, std::string> values;
  for (const std::string& header : headers) {
    const std::size_t separator = header.find(':');
    std::string value = header.substr(separator + 1);
    absl::RemoveExtraAsciiWhitespace(&value);
    // libcurl does not send an empty header.
    if (!value.empty()) values[absl::AsciiStrToLower(header.substr(0, separator))] = value;
  }
  std::string lines;
  std::string names;
  for (const auto& [name, value] : values) {
    lines += fmt::format("{}:{}\n", name, value);
    names += (names.empty() ? "" : ";") + name;
  }
  const std::string canonical_request = fmt::format(
      "{}\n{}\n{}\n{}\n{}\n{}", request.method, get_url_part(url.get(), CURLUPART_PATH),
      get_url_part(url.get(), CURLUPART_QUERY), lines, names, values["x-amz-content-sha256"]);

  const std::string date = time.substr(0, time.find('T'));
  const std::string scope = fmt::format("{}/{}/s3/aws4_request", date, signer.region);
  Sha256Digest digest = compute_signature_hmac(to_bytes("AWS4" + signer.secret_access_key), date);
  for (const std::string& message :
       {signer.region, std::string("s3"), std::string("aws4_request"),
        fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", time, scope,
                    to_hex(compute_sha256(to_bytes(canonical_request))))}) {
    digest = compute_signature_hmac(digest, message);
  }
  headers.push_back(fmt::format(
      "Authorization: AWS4-HMAC-SHA256 Credential={}/{}, SignedHeaders={}, Signature={}",
      signer.access_key_id, scope, names, to_hex(digest)));
  return headers;
}

}  // namespace haul::exporter
