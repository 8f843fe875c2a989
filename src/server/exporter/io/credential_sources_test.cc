#include "server/exporter/io/credential_sources.h"

#include <gmock/gmock.h>

#include "base/file.h"

namespace haul::exporter {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

Expected<LoadedCredentials> load_file(const std::string& text, const std::string& profile) {
  const auto path =
      std::filesystem::temp_directory_path() / fmt::format("haul-keys-{}", ::getpid());
  EXPECT_TRUE(write_file_atomically(path, text));
  auto loaded = load_credentials(CredentialsFile{path, profile});
  std::filesystem::remove(path);
  return loaded;
}

TEST(CredentialSourcesTest, ReadsOneProfileOfAFileFromWindows) {
  const std::string text =
      "\uFEFF# comment\r\n[ fleet ] \r\nAWS_ACCESS_KEY_ID = id "
      "\r\n\r\naws_secret_access_key=key\r\n"
      "aws_session_token = dG9rZW4=\r\n[default]\r\naws_access_key_id = other\r\n";
  EXPECT_EQ(load_file(text, "fleet")->credentials, (S3Credentials{"id", "key", "dG9rZW4="}));
  EXPECT_THAT(load_file(text, "default").error().message,
              HasSubstr("secret access key is missing"));
  EXPECT_THAT(load_file(text, "absent").error().message, HasSubstr("profile 'absent'"));
  EXPECT_THAT(load_file("[default]\nhunter2\n", "default").error().message,
              AllOf(HasSubstr("line 2"), Not(HasSubstr("hunter2"))));
}

TEST(CredentialSourcesTest, RunsAProcess) {
  const auto loaded = load_credentials(CredentialProcess{
      R"(echo '{"Version": 1, "AccessKeyId": "id", "SecretAccessKey": "key",
                "SessionToken": "token", "Expiration": "2001-01-01T00:00:00+00:00"}')"});
  EXPECT_EQ(loaded.value().credentials, (S3Credentials{"id", "key", "token"}));
  EXPECT_EQ(loaded->lifetime, 0s);
}

TEST(CredentialSourcesTest, NamesWhyAProcessFailedWithoutItsOutput) {
  for (const auto& [command, cause] : std::map<std::string, std::string>{
           {"echo hunter2; exit 3", "exited with code 3"},
           {"echo hunter2", "expected a JSON object"},
           {"yes hunter2", "output exceeds"},
           {R"(echo '{"Version": 1, "AccessKeyId": "a b", "SecretAccessKey": "hunter2"}')",
            "one word"}}) {
    EXPECT_THAT(load_credentials(CredentialProcess{command}).error().message,
                AllOf(HasSubstr(cause), Not(HasSubstr("hunter2"))));
  }
  EXPECT_THAT(load_credentials(CredentialProcess{"sleep 600"}, 50ms).error().message,
              HasSubstr("did not end within 0.05 s"));
}

}  // namespace
}  // namespace haul::exporter
