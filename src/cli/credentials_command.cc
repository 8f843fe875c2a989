// haul credentials init|issue|sign|renew|list|revoke|retire
#include <absl/strings/ascii.h>

#include <algorithm>
#include <memory>
#include <nlohmann/json.hpp>

#include "admin/client/fleet_status.h"
#include "cli/admin_options.h"
#include "transport/tls/authority/authority_directory.h"

namespace haul::cli {
namespace {

struct CredentialsArguments {
  std::string directory;
  std::string previous_directory;
  std::string role;
  std::string name;
  std::string serial;
  std::string request_path;
  std::string output_directory;
  std::uint64_t authority_day_count = tls::kDefaultAuthorityDayCount;
  std::uint64_t certificate_day_count = tls::kDefaultCertificateDayCount;
};

std::string describe_certificate(const tls::Identity& identity) {
  return fmt::format("{} '{}' (serial {}, expires {})", to_string(identity.role), identity.name,
                     identity.serial, tls::format_unix_time(identity.not_after));
}

Expected<> run_init(const CredentialsArguments& arguments) {
  HAUL_TRY(arguments.previous_directory.empty()
               ? tls::initialize_authority(arguments.directory, arguments.authority_day_count)
               : tls::initialize_successor(arguments.directory, arguments.previous_directory,
                                           arguments.authority_day_count));
  fmt::print("created a certificate authority in {}\n", arguments.directory);
  return {};
}

Expected<> print_issued(const CredentialsArguments& arguments,
                        const Expected<tls::Identity>& identity) {
  HAUL_TRY(identity);
  fmt::print("issued {} to {}\n", describe_certificate(*identity), arguments.output_directory);
  return {};
}

template <decltype(&tls::issue_credentials) WriteCredentials>
Expected<> run_issue(const CredentialsArguments& arguments) {
  const auto role = tls::parse_role(arguments.role);
  HAUL_TRY(role);
  return print_issued(
      arguments, WriteCredentials(arguments.directory, *role, arguments.name,
                                  arguments.output_directory, arguments.certificate_day_count));
}

Expected<> run_sign(const CredentialsArguments& arguments) {
  const auto role = tls::parse_role(arguments.role);
  HAUL_TRY(role);
  return print_issued(
      arguments,
      tls::sign_request(arguments.directory, *role, arguments.name, arguments.request_path,
                        arguments.output_directory, arguments.certificate_day_count));
}

Expected<> run_list(const CredentialsArguments& arguments) {
  const auto certificates = tls::list_certificates(arguments.directory);
  HAUL_TRY(certificates);
  const tls::UnixTime now = tls::read_system_clock().seconds;
  std::size_t role_width = 8;
  for (const tls::IssuedCertificate& certificate : *certificates)
    role_width = std::max(role_width, to_string(certificate.identity.role).size());
  static constexpr std::string_view kRow = "{:{}}  {:7}  {:8}  {:20}  {:32}  {}\n";
  fmt::print(kRow, "ROLE", role_width, "STATE", "ISSUER", "EXPIRES", "SERIAL", "NAME");
  for (const tls::IssuedCertificate& certificate : *certificates) {
    const tls::Identity& identity = certificate.identity;
    const std::string_view state = identity.not_after < now ? "expired" : "valid";
    fmt::print(kRow, to_string(identity.role), role_width,
               certificate.is_revoked ? "revoked" : state,
               certificate.has_previous_issuer ? "previous" : "current",
               tls::format_unix_time(identity.not_after), identity.serial, identity.name);
  }
  return {};
}

Expected<> run_retire(const CredentialsArguments& arguments) {
  HAUL_TRY(tls::retire_previous_authorities(arguments.directory));
  fmt::print("copy {}/ca.pem to the credentials directory of each host, then send it SIGHUP\n",
             arguments.directory);
  return {};
}

// The CA directory may lack the certificate, so only the server's list rules out a mistyped number.
Expected<tls::PresentedCertificate> fetch_unsigned_revocation(
    admin::Client& client, const CredentialsArguments& arguments) {
  const std::string serial = absl::AsciiStrToUpper(arguments.serial);
  HAUL_TRY(admin::Client::read_json(
      client.send_request("GET", admin::kStatusPath, {}),
      [&](const admin::Json& status) -> Expected<> {
        const std::vector<std::string> serials = status.at("unsigned_revocations");
        if (std::ranges::count(serials, serial) > 0) return {};
        return make_error(ErrorCause::kInvalidArgument,
                          "with --admin, --serial must be one that `haul status` names as covered "
                          "by no signed list, and {:?} is not",
                          arguments.serial);
      }));
  return tls::PresentedCertificate{serial};
}

// The result is empty if no server remembers the truck.
Expected<tls::PresentedCertificate> fetch_presented_certificate(
    admin::Client& client, const CredentialsArguments& arguments) {
  if (arguments.name.empty()) return fetch_unsigned_revocation(client, arguments);
  if (!arguments.serial.empty()) {
    return make_error(ErrorCause::kInvalidArgument, "--admin needs either --name or --serial");
  }
  HAUL_TRY(tls::validate_name(arguments.name));
  auto certificates = admin::fetch_presented_certificates(client, arguments.name);
  HAUL_TRY(certificates);
  return (*certificates)[arguments.name];
}

Expected<> run_revoke(admin::Client* client, const CredentialsArguments& arguments) {
  if (arguments.name.empty() && arguments.serial.empty()) {
    return make_error(ErrorCause::kInvalidArgument, "credentials revoke needs --name or --serial");
  }
  const Expected<tls::PresentedCertificate> presented =
      client == nullptr ? tls::PresentedCertificate()
                        : fetch_presented_certificate(*client, arguments);
  HAUL_TRY(presented);
  const auto revoked =
      tls::revoke_certificates(arguments.directory, arguments.name, arguments.serial, *presented);
  HAUL_TRY(revoked);
  for (const auto& identity : *revoked) fmt::print("revoked {}\n", describe_certificate(identity));
  if (client != nullptr && arguments.name.empty()) {
    fmt::print("revoked serial {}\n", presented->serial);
  } else if (!presented->serial.empty()) {
    fmt::print("revoked the certificate that truck '{}' last presented (serial {})\n",
               arguments.name, presented->serial);
  } else if (client != nullptr) {
    fmt::print("no server remembers a certificate of a truck '{}'\n", arguments.name);
  }
  fmt::print(
      "if {} was restored from a backup, other certificates issued after that backup may stay "
      "valid{}\n",
      arguments.directory,
      client == nullptr ? "; --name with --admin also revokes the one that a truck last presented"
                        : "");
  fmt::print("copy {}/crl.pem to the credentials directory of one server, then send it SIGHUP\n",
             arguments.directory);
  return {};
}

void add_credentials_commands(Command& root) {
  const auto arguments = std::make_shared<CredentialsArguments>();
  Command group = root.add_subcommand("credentials", "Manage the fleet's certificate authority",
                                      "haul credentials init --dir ca");
  const auto add_action = [&](const std::string& name, const std::string& description,
                              const std::string& options,
                              Expected<> (*run)(const CredentialsArguments&)) {
    Command command = group.add_subcommand(
        name, description, fmt::format("haul credentials {} --dir ca{}", name, options));
    command.add_option("--dir", &arguments->directory, "The CA directory")
        .set_value_name("CA_DIR")
        .require();
    if (run != nullptr) command.set_action([arguments, run] { return run(*arguments); });
    return command;
  };

  Command init = add_action("init", "Create a certificate authority", "", run_init);
  init.add_option("--days", &arguments->authority_day_count, "Days until the authority expires")
      .set_range(1, tls::kMaxDayCount);
  init.add_option("--previous", &arguments->previous_directory,
                  "Start a rotation: keep trusting this authority until `haul credentials retire`")
      .set_value_name("CA_DIR");

  const std::string holder = " --role truck --name truck-17 --output truck-17";
  Command sign =
      add_action("sign", "Write a certificate for the key of a request from `haul enrol`",
                 holder + " truck-17.csr", run_sign);
  sign.add_option("REQUEST_FILE", &arguments->request_path, "A PKCS #10 request").require();
  for (Command command :
       {sign,
        add_action("issue", "Create the key and the certificate of one host or person", holder,
                   run_issue<tls::issue_credentials>),
        add_action("renew", "Write a new certificate for a holder's existing key", holder,
                   run_issue<tls::renew_credentials>)}) {
    command.add_option("--role", &arguments->role, "What the holder may do")
        .set_choices({"truck", "server", "operator", "dispatcher", "viewer"})
        .require();
    command.add_option("--name", &arguments->name, "The holder's name, up to 64 bytes").require();
    command
        .add_option("--output", &arguments->output_directory, "The credentials directory to write")
        .set_value_name("DIR")
        .require();
    command
        .add_option("--days", &arguments->certificate_day_count,
                    "Days until the certificate expires")
        .set_range(1, tls::kMaxDayCount);
  }

  add_action("list", "List the issued certificates", "", run_list);

  Command revoke = add_action("revoke", "Add issued certificates to the revocation list",
                              " --name truck-17", nullptr);
  revoke.add_option("--name", &arguments->name, "Revoke the certificates with this name");
  revoke.add_option("--serial", &arguments->serial, "Revoke the certificate with this serial");
  set_optional_admin_action(
      revoke, [arguments](admin::Client* client) { return run_revoke(client, *arguments); });

  add_action("retire", "End a rotation: stop trusting the previous authorities", "", run_retire);
}

const CommandRegistration kCredentialsRegistration(add_credentials_commands);

}  // namespace
}  // namespace haul::cli
