#include "transport/tls/credentials.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "transport/tls/authority/authority.h"
#include "transport/tls/testing/session_pair.h"

namespace haul::tls {
namespace {

using testing::HasSubstr;

class CredentialsTest : public testing::Test {
 protected:
  CredentialFiles issue(Role role, Validity validity = {1000, 5000}) {
    return authority_.issue(random_, role, "name", validity).value();
  }
  static Context create_context(const CredentialFiles& files, WallTime time = {2000}) {
    return Context(Credentials::parse(files).value(), {.wall_clock = [time] { return time; }});
  }
  // Returns the client's and the server's certificate failure; "" for none.
  static std::pair<std::string, std::string> connect(Context& client, Context& server) {
    SessionPair pair(client, server);
    pair.client.write(to_bytes("data"));
    pair.run_handshake();
    read_all(pair.client);
    const Buffer received = read_all(pair.server);
    const auto describe = [](const Failure* failure) {
      EXPECT_TRUE(failure == nullptr || failure->kind == FailureKind::kCertificate);
      return failure == nullptr ? "" : failure->message;
    };
    EXPECT_EQ(received.empty(), pair.client.get_failure() != nullptr);
    return {describe(pair.client.get_failure()), describe(pair.server.get_failure())};
  }

  SeededRandom random_{1};
  Authority authority_ = Authority::generate(random_, {0, 9000});
  Context truck_ = create_context(issue(Role::kTruck));
  Context server_ = create_context(issue(Role::kServer));
};

TEST_F(CredentialsTest, EachSideRefusesAnotherAuthority) {
  authority_ = Authority::generate(random_, {0, 9000});
  CredentialFiles files = issue(Role::kServer);
  Context foreign_server = create_context(files);
  EXPECT_THAT(connect(truck_, foreign_server).first, HasSubstr("CA that is not in ca.pem"));

  authority_ = Authority::generate(random_, {0, 9000});
  CredentialFiles truck_files = issue(Role::kTruck);
  truck_files.authorities = files.authorities;
  Context foreign_truck = create_context(truck_files);
  EXPECT_THAT(connect(foreign_truck, foreign_server).first, HasSubstr("does not trust the CA"));
}

TEST_F(CredentialsTest, EachSideRefusesTheWrongRole) {
  Context operator_context = create_context(issue(Role::kOperator));
  EXPECT_THAT(connect(operator_context, server_),
              testing::Pair(HasSubstr("wrong role"), HasSubstr("role operator, expected truck")));
  Context impostor = create_context(issue(Role::kTruck));
  EXPECT_NE(connect(truck_, impostor).first, "");
}

TEST_F(CredentialsTest, ClockIn1970StillChecksExpiry) {
  Context truck = create_context(issue(Role::kTruck), {0});
  Context renewed_server = create_context(issue(Role::kServer, {1500, 5000}));
  EXPECT_EQ(connect(truck, renewed_server).first, "");
  Context other_truck = create_context(issue(Role::kTruck), {0});
  Context expired_server = create_context(issue(Role::kServer, {0, 999}));
  EXPECT_THAT(connect(other_truck, expired_server).first, HasSubstr("expired at"));
}

TEST_F(CredentialsTest, ChecksBothEndsOfTheValidityPeriod) {
  Context expired_truck = create_context(issue(Role::kTruck, {1000, 1999}));
  EXPECT_THAT(connect(expired_truck, server_).first, HasSubstr("has expired"));
  Context future_server = create_context(issue(Role::kServer, {2001, 5000}));
  EXPECT_THAT(connect(truck_, future_server).first, HasSubstr("not valid before"));
  Context unsynchronized_truck = create_context(issue(Role::kTruck), {2000, true});
  EXPECT_EQ(connect(unsynchronized_truck, future_server).first, "");
}

TEST_F(CredentialsTest, RefusesACurrentCertificateOfAnExpiredAuthority) {
  authority_ = Authority::generate(random_, {0, 3000});
  Context server = create_context(issue(Role::kServer));
  Context truck = create_context(issue(Role::kTruck), {3000});
  EXPECT_EQ(connect(truck, server).first, "");
  Context later_truck = create_context(issue(Role::kTruck), {3001});
  EXPECT_THAT(connect(later_truck, server).first,
              HasSubstr("chain is invalid: certificate has expired"));
}

TEST_F(CredentialsTest, RevocationAppliesToResumedSessions) {
  EXPECT_EQ(connect(truck_, server_).first, "");
  EXPECT_EQ(connect(truck_, server_).first, "");
  EXPECT_EQ(server_.get_counters().resumed_handshake_count, 1U);
  server_.set_revoked_trucks({"name"});
  EXPECT_THAT(connect(truck_, server_).first, HasSubstr("it is revoked"));
}

TEST_F(CredentialsTest, RevocationListNamesOneCertificate) {
  CredentialFiles files = issue(Role::kServer);
  files.revocations =
      authority_.sign_revocations({truck_.get_credentials()->get_identity().serial}, 1500);
  Context server = create_context(files);
  EXPECT_THAT(connect(truck_, server).first, HasSubstr("it is revoked"));
  Context reissued_truck = create_context(issue(Role::kTruck));
  EXPECT_EQ(connect(reissued_truck, server).first, "");
}

TEST_F(CredentialsTest, NamesTheInvalidFile) {
  const auto parse_with = [&](std::string CredentialFiles::*field, const std::string& text) {
    CredentialFiles files = issue(Role::kTruck);
    files.*field = text;
    return Credentials::parse(files).error().message;
  };
  const CredentialFiles other = issue(Role::kTruck);
  EXPECT_THAT(parse_with(&CredentialFiles::key, other.key), HasSubstr("key.pem: the key cannot"));
  EXPECT_THAT(parse_with(&CredentialFiles::key, "text"), HasSubstr("key.pem: not an"));
  EXPECT_THAT(parse_with(&CredentialFiles::authorities, ""),
              HasSubstr("ca.pem: the file is empty"));
  EXPECT_THAT(parse_with(&CredentialFiles::certificate, other.certificate.substr(0, 200)),
              HasSubstr("certificate.pem: entry 1"));
  EXPECT_THAT(parse_with(&CredentialFiles::revocations, "text"), HasSubstr("crl.pem: entry 1"));
  EXPECT_THAT(parse_with(&CredentialFiles::revocations,
                         Authority::generate(random_, {0, 9000}).sign_revocations({}, 0)),
              HasSubstr("not signed by an authority"));
}

TEST_F(CredentialsTest, AcceptsCrlfAndAByteOrderMark) {
  CredentialFiles files = issue(Role::kTruck);
  for (std::string* text : {&files.key, &files.certificate, &files.authorities}) {
    *text = "\xef\xbb\xbf" + absl::StrReplaceAll(*text, {{"\n", " \r\n"}}) + "\r\n";
  }
  Context truck = create_context(files);
  EXPECT_EQ(connect(truck, server_).first, "");
}

TEST(NameTest, AcceptsOnlyShortPrintableUtf8) {
  EXPECT_TRUE(validate_name("LKW Köln/7, \"a\""));
  for (const std::string& name : {std::string(), std::string(65, 'a'), std::string("a\nb"),
                                  std::string("a\0b", 3), std::string("\xff")}) {
    EXPECT_FALSE(validate_name(name)) << name;
  }
}

}  // namespace
}  // namespace haul::tls
